"""Faults in a store that is nearly or completely full. The fixture checks the peak RSS."""

import shutil

import pytest

from tools.fault_cluster.cluster import MIB, Cluster
from tools.fault_cluster.recording import Recording, fill_nodes, fill_store
from tools.promise_checker.workloads.own_files import BulkWrites

pytest_plugins = ["fault_fixtures"]

VICTIM_RANK = 3
SILENT_FAULTS = [Cluster.power_off_node, Cluster.pause_node]


def check_fault_at_peak_write_rate(cluster, inject_fault, fill):
    writers = Recording(cluster, "bulk", workers_per_node=1)
    writers.wait_for_progress()
    inject_fault(cluster, VICTIM_RANK)
    cluster.wait_until_protected(absent_ranks=[VICTIM_RANK])
    cluster.resume_node(VICTIM_RANK)
    cluster.wait_until_protected()
    writers.wait_for_progress()
    writers.check_promises()
    fill.check_promises()


@pytest.mark.parametrize("inject_fault", SILENT_FAULTS)
def test_fault_with_data_at_90_percent_of_the_memory(start_cluster, inject_fault):
    memory_bytes = 512 * MIB
    cluster = start_cluster(node_count=5, memory_bytes=memory_bytes, uses_cgroups=True)
    fill = fill_nodes(cluster, 0.9 * memory_bytes)
    # The daemon needs the rest of --memory, so the RAM tier is full and has begun to spill.
    assert all(node["disk_used_bytes"] > 0 for node in cluster.get_status()["nodes"])
    check_fault_at_peak_write_rate(cluster, inject_fault, fill)


@pytest.mark.parametrize("inject_fault", SILENT_FAULTS)
def test_fault_without_ssd_at_85_percent_of_the_capacity(start_cluster, inject_fault):
    """Nodes this small refuse writes before 85% of --memory, so the capacity is that of statfs."""
    cluster = start_cluster(node_count=16, memory_bytes=384 * MIB, disk_bytes=0, uses_cgroups=True)
    capacity_bytes_per_node = 2 * shutil.disk_usage(cluster.nodes[0].mount).total / 16
    writer_bytes_per_node = 2 * BulkWrites.max_cell_count * BulkWrites.cell_sizes[0]
    fill = fill_nodes(cluster, 0.85 * capacity_bytes_per_node - writer_bytes_per_node)
    check_fault_at_peak_write_rate(cluster, inject_fault, fill)


@pytest.mark.parametrize("disk_bytes", [0, 128 * MIB])
def test_store_filled_to_enospc_reprotects_a_node(start_cluster, disk_bytes):
    cluster = start_cluster(disk_bytes=disk_bytes, uses_cgroups=True)
    fill = fill_store(cluster)
    cluster.crash_daemon(VICTIM_RANK)
    cluster.wait_until_protected()
    # Only if the new copies are complete does the data survive a second crash.
    cluster.crash_daemon(VICTIM_RANK + 1)
    history = fill.check_promises(["ENOSPC"])
    assert sum(operation.error == "ENOSPC" for operation in history) == len(cluster.nodes)


def test_full_store_refuses_writes_and_drops_none(start_cluster):
    cluster = start_cluster(disk_bytes=0)
    recording = Recording(cluster)
    recording.wait_for_progress()
    fill = fill_store(cluster)
    recording.wait_for_progress(operation_count=2000)
    assert any(operation.error == "ENOSPC" for operation in recording.check_promises(["ENOSPC"]))
    fill.check_promises(["ENOSPC"])
