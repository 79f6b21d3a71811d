"""Times loads beyond RAM on disks, links and an archive with the proportions of the nightly run.

The limits are low, so other work on the machine hardly changes the times. It needs root.
"""

import argparse
import math
from contextlib import ExitStack
from pathlib import Path

from tools.fault_cluster.cluster import MIB
from tools.fault_cluster.disk import DiskCounters

from .store import READ_FACTOR, Hardware, LimitedStore, Phase
from .workloads import WORKLOADS

# The stage-out reads back what it has written.
ARCHIVE_TRANSFER_COUNTS = {"stage-in": 1, "stage-out": 2}
COLUMNS = ("s", "roofline, s", "ratio", "MiB", "disk bytes read for each", "written for each",
           "KiB a disk read", "requests an operation", "p99, ms")


def sum_traffic(store: LimitedStore, phase: Phase) -> DiskCounters:
    return DiskCounters(*map(sum, zip(*store.get_disk_traffic(phase))))


def compute_roofline(store: LimitedStore, phase: Phase, lost_time: float) -> float:
    """Returns the seconds of the busiest resource. The last node has none from `lost_time` on."""
    hardware = store.hardware
    traffic = sum_traffic(store, phase)
    # The reads and writes of an SSD share its time, although a cgroup limits each by itself. A
    # phase that reads needs no write, and counting a write-ahead would reward it for idle disks.
    disk_seconds = traffic.read_bytes / hardware.mean_read_rate
    if not phase.name.startswith(("read-", "map-")):
        disk_seconds += traffic.written_bytes / hardware.write_rate
    lost_fraction = (phase.start_time + phase.seconds - lost_time) / phase.seconds
    node_count = hardware.node_count - min(max(lost_fraction, 0), 1)
    return max(
        disk_seconds / node_count / len(hardware.disk_weights),
        phase.byte_count / hardware.link_rate / node_count,
        phase.byte_count * ARCHIVE_TRANSFER_COUNTS.get(phase.name, 0) / hardware.archive_rate)


def print_row(store: LimitedStore, phase: Phase, roofline: float) -> None:
    traffic = sum_traffic(store, phase)
    request_count = store.get_request_count(phase)
    cells = [phase.seconds, roofline, phase.seconds / roofline, phase.byte_count / MIB,
             traffic.read_bytes / phase.byte_count, traffic.written_bytes / phase.byte_count,
             traffic.read_bytes / traffic.read_count / 1024 if traffic.read_count else None,
             request_count and request_count / phase.operation_count,
             phase.p99_seconds and 1000 * phase.p99_seconds]
    texts = ["" if cell is None else f"{cell:.2f}" for cell in cells]
    print(f"| {phase.name} | {' | '.join(texts)} |", flush=True)


def print_report(workload: str, store: LimitedStore, phases: list[Phase]) -> None:
    lost_time = math.inf
    if workload.endswith("-killed"):
        lost_time = next(phase.start_time + phase.seconds / 2 for phase in phases
                         if phase.name == "write-intermediates")
    rooflines = {phase: compute_roofline(store, phase, lost_time) for phase in phases}
    print(f"\n| {workload} | {' | '.join(COLUMNS)} |\n|{'---|' * (len(COLUMNS) + 1)}")
    for phase in phases:
        if phase.byte_count > 0:
            print_row(store, phase, rooflines[phase])
    workers = [phase for phase in phases if phase.name not in ARCHIVE_TRANSFER_COUNTS]
    total = Phase("all but staging", workers[0].start_time, sum(phase.seconds for phase in workers),
                  sum(phase.operation_count for phase in workers),
                  sum(phase.byte_count for phase in workers))
    print_row(store, total, sum(rooflines[phase] for phase in workers))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.limited_disks",
                                     description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=["main-job"])
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--processes-per-node", type=int, default=8)
    parser.add_argument("--memory-mib", type=int, default=576, help="--memory of each node")
    parser.add_argument("--data-factor", type=float, default=6,
                        help="the peak of both copies of all files, as a multiple of all --memory")
    parser.add_argument("--write-mib", type=int, default=200, help="a disk's writes each second")
    parser.add_argument("--read-factor", type=float, default=READ_FACTOR,
                        help="a disk's reads each second, as a multiple of --write-mib")
    parser.add_argument("--slow-nodes", type=int, default=0,
                        help="nodes whose disks read at half of that rate")
    parser.add_argument("--disks", type=int, nargs="+", default=[1],
                        help="the relative size of each disk of a node")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scratch-dir", type=Path, default=Path("/dev/shm"),
                        help="holds the disks' images and the archive")
    arguments = parser.parse_args()
    write_rate = arguments.write_mib * MIB
    hardware = Hardware(arguments.nodes, arguments.processes_per_node, arguments.memory_mib * MIB,
                        write_rate, int(arguments.read_factor * write_rate),
                        arguments.slow_nodes, tuple(arguments.disks), arguments.scratch_dir)
    node_bytes = int(arguments.data_factor * hardware.memory_bytes)
    for workload in arguments.workloads:
        with ExitStack() as cleanup:
            store = LimitedStore(hardware, 2 * node_bytes, cleanup)
            phases = WORKLOADS[workload](store, node_bytes * hardware.node_count, arguments.seed)
            print_report(workload, store, phases)


if __name__ == "__main__":
    main()
