"""Measures what faults cost, with the store's default timeouts. It needs root.

Each measurement starts a new store, and counts only if its recording passes the promise checker.
"""

import argparse
import os
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from tools.fault_cluster.cluster import (BUILD_DIRECTORY, FIRST_LEADER_RANK, MIB, Cluster,
                                         ClusterOptions)
from tools.fault_cluster.recording import Recording, fill_nodes
from tools.promise_checker.history import Kind, Operation

OPTIONS = ClusterOptions(node_count=8, memory_bytes=1024 * MIB, disk_bytes=2048 * MIB)
FOLLOWER_RANK = 3
STEADY_SECONDS = 5.0

FAULTS: dict[str, Callable[[Cluster, int], None]] = {
    "silent death": Cluster.power_off_node,
    "pause": Cluster.pause_node,
    "daemon crash": Cluster.crash_daemon,
}


@contextmanager
def start_cluster(options: ClusterOptions) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory, ExitStack() as cleanup:
        yield Cluster(Path(directory), options, cleanup)


def get_longest_latency(history: list[Operation], begin: float, end: float) -> float:
    return max(operation.end - operation.start for operation in history
               if operation.end is not None and begin <= operation.end < end)


def get_write_rate(history: list[Operation], begin: float, end: float) -> float:
    """Returns writes a second, which are MiB/s in the bulk mix."""
    return sum(operation.kind == Kind.WRITE and begin <= operation.end < end
               for operation in history if operation.end is not None) / (end - begin)


def measure_stall(fault_name: str, rank: int) -> str:
    with start_cluster(OPTIONS) as cluster:
        recording = Recording(cluster)
        recording.wait_for_progress()
        time.sleep(STEADY_SECONDS)
        fault_time = time.time()
        FAULTS[fault_name](cluster, rank)
        cluster.wait_until_protected(absent_ranks=[rank])
        time.sleep(STEADY_SECONDS)
        cluster.resume_node(rank)
        cluster.wait_until_protected()
        survivors = [operation for operation in recording.check_promises()
                     if operation.node != rank and not operation.is_final]
    before = get_longest_latency(survivors, fault_time - STEADY_SECONDS, fault_time)
    after = get_longest_latency(survivors, fault_time, time.time())
    return f"{after:.2f} s ({before:.2f} s before the fault)"


def measure_stalls() -> None:
    for fault_name in FAULTS:
        for role, rank in [("follower", FOLLOWER_RANK), ("leader", FIRST_LEADER_RANK)]:
            print(f"longest stall, {fault_name} of a {role}: {measure_stall(fault_name, rank)}")


def measure_reprotection() -> None:
    """The victim runs no writer, whose end would free cores for the survivors' writers."""
    with start_cluster(OPTIONS) as cluster:
        fill = fill_nodes(cluster, 0.85 * OPTIONS.memory_bytes)
        recording = Recording(cluster, "bulk", cluster.network.get_other_ranks([FOLLOWER_RANK]))
        recording.wait_for_progress()
        victim = cluster.get_status()["nodes"][FOLLOWER_RANK]
        time.sleep(STEADY_SECONDS)
        fault_time = time.time()
        cluster.crash_daemon(FOLLOWER_RANK)
        cluster.wait_until_protected()
        protected_time = time.time()
        history = recording.check_promises()
        fill.check_promises(divides_read_back=True)
    before = get_write_rate(history, fault_time - STEADY_SECONDS, fault_time)
    during = get_write_rate(history, fault_time, protected_time)
    lost_mib = (victim["memory_used_bytes"] + victim["disk_used_bytes"]) // MIB
    print(f"writes during re-protection: {during:.0f} of {before:.0f} MiB/s, {during / before:.0%}")
    print(f"time to restore two copies of {lost_mib} MiB: {protected_time - fault_time:.1f} s")


def measure_evictions(duration_seconds: int) -> None:
    with start_cluster(OPTIONS) as cluster:
        for _ in range(2 * len(os.sched_getaffinity(0))):
            cluster.nodes[0].start_application(["sh", "-c", "while :; do :; done"])
        # Short recordings bound the size of a history. Their checks add to the duration.
        for begin in range(0, duration_seconds, 60):
            recordings = [Recording(cluster), Recording(cluster, "bulk")]
            time.sleep(min(60, duration_seconds - begin))
            for recording in recordings:
                recording.check_promises()
        eviction_count = len(cluster.read_evicted_ranks())
    print(f"evictions in {duration_seconds} s with every core busy: {eviction_count}")


def main() -> None:
    measurements: dict[str, Callable[[], None]] = {
        "stalls": measure_stalls,
        "reprotection": measure_reprotection,
        "evictions": lambda: measure_evictions(arguments.busy_seconds),
    }
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.faults", description=__doc__)
    parser.add_argument("--measure", nargs="+", choices=measurements, default=measurements)
    parser.add_argument("--busy-seconds", type=int, default=600, help="for evictions")
    arguments = parser.parse_args()
    for name in arguments.measure:
        measurements[name]()


if __name__ == "__main__":
    main()
