"""A bulk-synchronous job. In each step, every process reads a projection, computes for a fixed
processor time, and writes the first half of the projection as its result."""

import argparse
import json
import multiprocessing
import os
import signal
import subprocess
import sys
import time
from multiprocessing.synchronize import Barrier
from pathlib import Path

STEP_SECONDS = 0.625
BARRIER_TIMEOUT_SECONDS = 120


def kill_last_node(mayfly: str) -> None:
    status = json.loads(subprocess.check_output([mayfly, "status", "--json"]))
    os.kill(status["nodes"][-1]["pid"], signal.SIGKILL)


def run_steps(root: Path, indexes: range, barrier: Barrier) -> None:
    for index in indexes:
        name = f"{index:06}"
        projection = (root / "projections" / name).read_bytes()
        barrier.wait()
        end_time = time.process_time() + STEP_SECONDS
        while time.process_time() < end_time:
            sum(range(1000))
        barrier.wait()
        (root / "results" / name).write_bytes(memoryview(projection)[:len(projection) // 2])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--projections", type=int, required=True)
    parser.add_argument("--processes", type=int, required=True)
    parser.add_argument("--roots", default=os.environ.get("MAYFLY_MOUNTS"))
    parser.add_argument("--kill-with", metavar="MAYFLY", help="kill the last node during the job")
    parser.add_argument("--in-order", action="store_true",
                        help="assign the projections round-robin, not in blocks")
    arguments = parser.parse_args()
    roots = [Path(root) for root in arguments.roots.split(":")]
    if arguments.kill_with:
        roots.pop()
    (roots[0] / "results").mkdir()
    barrier = multiprocessing.Barrier(arguments.processes, timeout=BARRIER_TIMEOUT_SECONDS)
    step_count = arguments.projections // arguments.processes
    processes = []
    for rank in range(arguments.processes):
        indexes = (range(rank, arguments.projections, arguments.processes) if arguments.in_order
                   else range(rank * step_count, (rank + 1) * step_count))
        root = roots[rank % len(roots)]
        processes.append(multiprocessing.Process(target=run_steps, args=(root, indexes, barrier)))
        processes[-1].start()
    if arguments.kill_with:
        # Stage-in and stage-out are both in progress at this time.
        time.sleep(step_count * STEP_SECONDS / 4)
        kill_last_node(arguments.kill_with)
    for process in processes:
        process.join()
    return int(any(process.exitcode for process in processes))


if __name__ == "__main__":
    sys.exit(main())
