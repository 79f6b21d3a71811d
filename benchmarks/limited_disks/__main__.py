"""Times loads beyond RAM on disks, links and an archive with the proportions of the nightly run.

The limits are low, so other work on the machine hardly changes the times. It needs root.
"""

import argparse
from contextlib import ExitStack
from pathlib import Path

from tools.fault_cluster.cluster import MIB
from tools.fault_cluster.disk import DiskCounters

from .store import Hardware, LimitedStore, Phase
from .workloads import WORKLOADS

# The stage-out reads back what it has written.
ARCHIVE_TRANSFER_COUNTS = {"stage-in": 1, "stage-out": 2}
COLUMNS = ("s", "roofline, s", "ratio", "busiest disk, s", "MiB", "disk bytes read for each",
           "written for each", "KiB a disk read", "requests an operation")


def compute_disk_seconds(hardware: Hardware, traffic: DiskCounters) -> float:
    """The reads and writes of an SSD share its time, although a cgroup limits each by itself."""
    return traffic.read_bytes / hardware.read_rate + traffic.written_bytes / hardware.write_rate


def format_row(store: LimitedStore, phase: Phase, lost_time: float | None) -> str:
    """`lost_time` is when the last node stopped counting towards the roofline."""
    hardware = store.hardware
    traffic = store.get_disk_traffic(phase)
    total = DiskCounters(*map(sum, zip(*traffic)))
    node_count: float = hardware.node_count
    if lost_time is not None:
        end_time = phase.start_time + phase.seconds
        node_count -= min(max((end_time - lost_time) / phase.seconds, 0), 1)
    roofline = max(
        compute_disk_seconds(hardware, total) / node_count / len(hardware.disk_weights),
        phase.byte_count / hardware.link_rate / node_count,
        phase.byte_count * ARCHIVE_TRANSFER_COUNTS.get(phase.name, 0) / hardware.archive_rate)
    request_count = store.get_request_count(phase)
    cells = [phase.seconds, roofline, phase.seconds / roofline,
             max(compute_disk_seconds(hardware, disk) for disk in traffic), phase.byte_count / MIB,
             total.read_bytes / phase.byte_count, total.written_bytes / phase.byte_count,
             total.read_bytes / total.read_count / 1024 if total.read_count else None,
             request_count and request_count / phase.operation_count]
    return " | ".join([phase.name, *("" if cell is None else f"{cell:.2f}" for cell in cells)])


def sum_phases(name: str, phases: list[Phase]) -> Phase:
    return Phase(name, phases[0].start_time, sum(phase.seconds for phase in phases),
                 sum(phase.operation_count for phase in phases),
                 sum(phase.byte_count for phase in phases))


def print_report(workload: str, store: LimitedStore, phases: list[Phase]) -> None:
    lost_time = None
    if workload.endswith("-killed"):
        lost_time = next(phase.start_time + phase.seconds / 2 for phase in phases
                         if phase.name == "write-intermediates")
    workers = [phase for phase in phases if phase.name not in ARCHIVE_TRANSFER_COUNTS]
    print(f"\n| {workload} | {' | '.join(COLUMNS)} |\n|{'---|' * (len(COLUMNS) + 1)}")
    for phase in [*phases, sum_phases("all but staging", workers)]:
        if phase.byte_count > 0:
            print(f"| {format_row(store, phase, lost_time)} |", flush=True)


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
    parser.add_argument("--disks", type=int, nargs="+", default=[1],
                        help="the relative size of each disk of a node")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scratch-dir", type=Path, default=Path("/dev/shm"),
                        help="holds the disks' images and the archive")
    arguments = parser.parse_args()
    hardware = Hardware(arguments.nodes, arguments.processes_per_node, arguments.memory_mib * MIB,
                        arguments.write_mib * MIB, tuple(arguments.disks), arguments.scratch_dir)
    node_bytes = int(arguments.data_factor * hardware.memory_bytes)
    for workload in arguments.workloads:
        with ExitStack() as cleanup:
            store = LimitedStore(hardware, 2 * node_bytes, cleanup)
            phases = WORKLOADS[workload](store, node_bytes * hardware.node_count, arguments.seed)
            print_report(workload, store, phases)


if __name__ == "__main__":
    main()
