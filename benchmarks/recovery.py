"""Measures how soon a closed result is recoverable among many others, and times `mayfly recover`.

A job creates empty files below its --stage-out path and waits until all are precopied. It then
closes single results at random times, and measures the time until a journal has each. Finally it
kills the daemons and `mayfly run`, and every name is checked after the recovery.
"""

import argparse
import json
import multiprocessing
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from tools.fault_cluster.cluster import EXECUTABLE

from .local_store import get_status, run_job
from .small_files import read_totals

FILES_PER_TASK = 2000
POLL_SECONDS = 0.05
MAX_PROBE_GAP_SECONDS = 10


class JournalFollower:
    """Reads the lines that the daemons append to their journals of precopies."""

    def __init__(self, archive: Path) -> None:
        self.archive = archive
        self.offsets: dict[Path, int] = {}

    def read_new_bytes(self) -> bytes:
        parts = []
        for path in self.archive.glob(".mayfly-????????????????.precopy/files-*"):
            with path.open("rb") as file:
                file.seek(self.offsets.get(path, 0))
                text = file.read()
            parts.append(text[:text.rfind(b"\n") + 1])
            self.offsets[path] = self.offsets.get(path, 0) + len(parts[-1])
        return b"".join(parts)


def get_directory_name(file_index: int, files_per_directory: int) -> str:
    return f"scan_{file_index // files_per_directory:05}"


def create_files(root: str, first_index: int, files_per_directory: int) -> None:
    directory = f"{root}/{get_directory_name(first_index, files_per_directory)}"
    os.makedirs(directory, exist_ok=True)
    for index in range(first_index, first_index + FILES_PER_TASK):
        os.close(os.open(f"{directory}/slice_{index:08}.tif", os.O_CREAT | os.O_WRONLY, 0o644))


def measure_latencies(root: str, follower: JournalFollower, probe_count: int) -> list[float]:
    generator = random.Random(1)
    close_times: dict[bytes, float] = {}
    latencies: list[float] = []
    next_time = time.monotonic()
    while len(latencies) < probe_count:
        if time.monotonic() >= next_time and len(latencies) + len(close_times) < probe_count:
            name = f"probe_{len(latencies) + len(close_times):03}"
            Path(root, get_directory_name(0, 1), name).write_bytes(b"result")
            close_times[name.encode()] = time.monotonic()
            next_time += generator.uniform(0, MAX_PROBE_GAP_SECONDS)
        time.sleep(POLL_SECONDS)
        text = follower.read_new_bytes()
        for key in [key for key in close_times if key in text]:
            latencies.append(round(time.monotonic() - close_times.pop(key), 1))
    return latencies


def run_command(arguments: argparse.Namespace) -> None:
    """Runs inside `mayfly run`, and ends by killing it."""
    roots = [f"{mount}/results" for mount in os.environ["MAYFLY_MOUNTS"].split(":")]
    start_time = time.monotonic()
    with multiprocessing.Pool(arguments.processes) as pool:
        pool.starmap(create_files, [
            (roots[index // FILES_PER_TASK % len(roots)], index, arguments.files_per_directory)
            for index in range(0, arguments.files, FILES_PER_TASK)], chunksize=1)
    report = {"files": arguments.files, "create_seconds": round(time.monotonic() - start_time, 1)}
    follower = JournalFollower(arguments.measure_archive)
    line_count = 0
    while line_count < arguments.files:
        time.sleep(POLL_SECONDS)
        line_count += follower.read_new_bytes().count(b"\n")
    report["precopy_seconds"] = round(time.monotonic() - start_time, 1)
    before = read_totals()
    report["latency_seconds"] = sorted(measure_latencies(roots[0], follower, arguments.probes))
    increase = {key: value - before[key] for key, value in read_totals().items()}
    report["daemon_cores"] = round(increase["daemon_cpu_us"] / increase["wall_us"], 2)
    status = get_status()
    report["evictions"] = status["evictions"]
    print(json.dumps(report), flush=True)
    for pid in [node["pid"] for node in status["nodes"]] + [os.getppid()]:
        os.kill(pid, signal.SIGKILL)


def run_benchmark(arguments: argparse.Namespace, parent: Path) -> None:
    archive = parent / "results"
    archive.mkdir()
    run_job(arguments.nodes, arguments.memory,
            [sys.executable, "-m", "benchmarks.recovery", *sys.argv[1:],
             f"--measure-archive={archive}"],
            "--stage-out", "/results", str(archive), checks_exit_code=False)
    start_time = time.monotonic()
    subprocess.check_call([EXECUTABLE, "recover", archive, "--report", parent / "report"])
    print(json.dumps({"recover_seconds": round(time.monotonic() - start_time, 1)}))
    names = sorted(name for _, _, file_names in os.walk(archive) for name in file_names)
    if names != ([f"probe_{index:03}" for index in range(arguments.probes)]
                 + [f"slice_{index:08}.tif" for index in range(arguments.files)]):
        raise RuntimeError(f"the {len(names)} recovered names differ from the job's")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.recovery", description=__doc__)
    parser.add_argument("--files", type=int, default=8_000_000)
    parser.add_argument("--files-per-directory", type=int, default=FILES_PER_TASK)
    parser.add_argument("--probes", type=int, default=16)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--memory", default="3GiB", help="of each node")
    parser.add_argument("--processes", type=int, default=32)
    parser.add_argument("--archive-parent", default="/dev/shm",
                        help="needs about 1.5 KB and one inode for each file")
    parser.add_argument("--measure-archive", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.files % FILES_PER_TASK or arguments.files_per_directory % FILES_PER_TASK:
        parser.error(f"--files and --files-per-directory must be multiples of {FILES_PER_TASK}")
    if arguments.measure_archive:
        run_command(arguments)
        return
    with tempfile.TemporaryDirectory(dir=arguments.archive_parent) as parent:
        run_benchmark(arguments, Path(parent))


if __name__ == "__main__":
    main()
