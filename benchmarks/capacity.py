"""Measures how much data a store holds, and checks faults in a full memory. It needs root.

Each measurement starts a new store, with each node in a memory cgroup of --memory, and counts only
if its recording passes the promise checker.
"""

import argparse
import time

from tools.fault_cluster.cluster import MIB, Cluster, ClusterOptions
from tools.fault_cluster.full_memory import (FULL_FRACTION, VICTIM_RANK, check_fault_with_ssd,
                                             check_fault_without_ssd)
from tools.fault_cluster.recording import fill_store
from tools.promise_checker.workloads.own_files import get_cell_size

from .faults import FAULTS, start_cluster


def describe_peak_memory(cluster: Cluster) -> str:
    peak_bytes = max(cluster.nodes[rank].get_memory_bytes("VmHWM")
                     for rank in cluster.get_live_ranks())
    kill_count = sum(cgroup.get_oom_kill_count() for cgroup in cluster.cgroups)
    return (f"highest peak RSS {peak_bytes / cluster.options.memory_bytes:.1%} of --memory, "
            f"{kill_count} OOM kills")


def measure_capacity(options: ClusterOptions) -> None:
    """Each node writes files of a projection's size at peak rate. Then a daemon crashes."""
    with start_cluster(options) as cluster:
        fill = fill_store(cluster, mix="fill_projections")
        crash_time = time.monotonic()
        cluster.crash_daemon(VICTIM_RANK)
        cluster.wait_until_protected()
        reprotection_seconds = time.monotonic() - crash_time
        history = fill.check_promises(["ENOSPC"], divides_read_back=True)
        peak_memory = describe_peak_memory(cluster)
    first_error_time = min(operation.start for operation in history if operation.error)
    data_bytes = sum(get_cell_size(operation.target) for operation in history
                     if operation.writes and operation.is_acknowledged
                     and operation.start < first_error_time)
    raw_bytes = options.node_count * (options.memory_bytes + options.disk_bytes)
    print(f"data at the first ENOSPC: {2 * data_bytes / raw_bytes:.1%} of the raw capacity, "
          f"re-protected in {reprotection_seconds:.1f} s, {peak_memory}")


def check_faults(options: ClusterOptions) -> None:
    check_fault = check_fault_with_ssd if options.disk_bytes else check_fault_without_ssd
    for fault_name in ("silent death", "pause"):
        with start_cluster(options) as cluster:
            check_fault(cluster, FAULTS[fault_name])
            print(f"{fault_name} with {FULL_FRACTION:.0%} of the memory full: no error, "
                  f"{describe_peak_memory(cluster)}")


def main() -> None:
    measurements = {"capacity": measure_capacity, "faults": check_faults}
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.capacity", description=__doc__)
    parser.add_argument("--measure", nargs="+", choices=measurements, default=measurements)
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("--memory-mib", type=int, default=2048, help="of each node")
    parser.add_argument("--disk-mib", type=int, default=0, help="of each node")
    arguments = parser.parse_args()
    options = ClusterOptions(arguments.nodes, arguments.memory_mib * MIB, arguments.disk_mib * MIB,
                             uses_cgroups=True)
    for name in arguments.measure:
        measurements[name](options)


if __name__ == "__main__":
    main()
