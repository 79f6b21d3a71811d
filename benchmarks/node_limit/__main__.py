"""Saturates one or two daemons of this machine, alternating with raw TCP."""

import argparse
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from ..comparison.hardware import measure_tcp
from ..comparison.settings import MIB, Metrics
from ..comparison.table import print_table
from .store import Build, Usage
from .workloads import GB, WORKLOADS, Load

MAX_TCP_RATE = 25  # GB/s, as two nodes at 100 Gbit/s.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.node_limit", description=__doc__)
    parser.add_argument("--workloads", nargs="+", choices=["tcp", *WORKLOADS],
                        default=["tcp", *WORKLOADS])
    parser.add_argument("--bin-dir", type=Path, nargs="+", default=[Path("build/release/bin")],
                        help="several builds alternate")
    parser.add_argument("--threads", type=int, nargs="+", default=[None],
                        help="values for the daemons' --threads")
    parser.add_argument("--call-kib", type=int, nargs="+", default=[4, 16, 128, 1024, 4096])
    parser.add_argument("--processes", type=int, default=16, help="four times as many create")
    parser.add_argument("--file-mib", type=int, default=256, help="of each process")
    parser.add_argument("--creates", type=int, default=2000, help="of each process")
    parser.add_argument("--no-preload", action="store_true")
    parser.add_argument("--busy-workers", type=int, default=0,
                        help="processes that only compute meanwhile")
    parser.add_argument("--repeats", type=int, default=3)
    return parser.parse_args()


@contextmanager
def run_busy_workers(count: int, metrics: Metrics) -> Iterator[None]:
    """Adds to `metrics` how many cores the workers got."""
    with ExitStack() as stack:
        pids = []
        for _ in range(count):
            worker = stack.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
            stack.callback(worker.kill)
            pids.append(worker.pid)
        start = Usage.read(pids)
        yield
        usage = Usage.read(pids) - start
        if count:
            metrics["cores of the busy workers"] = usage.processor_seconds / usage.seconds


def add_tcp_shares(metrics: Metrics, tcp_rate: float) -> Metrics:
    """Follows each rate with its share of `tcp_rate`, in GB/s."""
    result: Metrics = {}
    for name, value in metrics.items():
        result[name] = value
        if name.endswith(": GB/s"):
            share = value / min(tcp_rate, MAX_TCP_RATE)
            result[name.replace("GB/s", "% of raw TCP")] = 100 * share
    return result


def main() -> None:
    arguments = parse_arguments()
    load = Load(arguments.processes, [1024 * size for size in arguments.call_kib],
                arguments.file_mib * MIB, arguments.creates, not arguments.no_preload)
    builds = {f"{path}{f', {count} threads' if count else ''}": Build(path.resolve(), count)
              for path in arguments.bin_dir for count in arguments.threads}
    tables: dict[str, dict[str, list[Metrics]]] = defaultdict(lambda: defaultdict(list))
    for _ in range(arguments.repeats):
        for workload in arguments.workloads:
            if workload == "tcp":
                (mib_per_second,) = measure_tcp(load.process_count).values()
                tables[workload]["iperf"].append({"GB/s": mib_per_second * MIB / GB})
                continue
            for column, build in builds.items():
                metrics: Metrics = {}
                with run_busy_workers(arguments.busy_workers, metrics):
                    metrics |= WORKLOADS[workload](build, load)
                if "tcp" in tables:
                    metrics = add_tcp_shares(metrics, tables["tcp"]["iperf"][-1]["GB/s"])
                tables[workload][column].append(metrics)
    for workload, runs in tables.items():
        print_table(workload, runs)


if __name__ == "__main__":
    main()
