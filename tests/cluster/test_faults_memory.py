"""Faults in a store that is nearly or completely full. The fixture checks the peak RSS."""

import shutil
import time

import pytest

from tools.fault_cluster.cluster import MIB, Cluster
from tools.fault_cluster.recording import Recording, fill_nodes, fill_store
from tools.promise_checker.workloads.own_files import BulkWrites

pytest_plugins = ["fault_fixtures"]

VICTIM_RANK = 3
SILENT_FAULTS = [Cluster.power_off_node, Cluster.pause_node]


def start_overwriters(cluster):
    """Starts a writer at peak rate on each node, and waits until it needs no further space."""
    overwriters = Recording(cluster, "bulk", workers_per_node=1)
    overwriters.wait_for_progress()
    return overwriters


def check_fault_during_overwrites(cluster, inject_fault, overwriters):
    inject_fault(cluster, VICTIM_RANK)
    cluster.wait_until_protected(absent_ranks=[VICTIM_RANK])
    cluster.resume_node(VICTIM_RANK)
    cluster.wait_until_protected()
    overwriters.wait_for_progress()
    overwriters.check_promises()


@pytest.mark.parametrize("inject_fault", SILENT_FAULTS)
def test_fault_with_data_at_90_percent_of_the_memory(start_cluster, inject_fault):
    memory_bytes = 512 * MIB
    cluster = start_cluster(node_count=5, memory_bytes=memory_bytes, disk_bytes=1536 * MIB,
                            uses_cgroups=True)
    fill = fill_nodes(cluster, 0.9 * memory_bytes)
    # The daemon needs the rest of --memory, so the RAM tier is full and has begun to spill.
    assert all(node["disk_used_bytes"] > 0 for node in cluster.get_status()["nodes"])
    overwriters = start_overwriters(cluster)
    # Unlike overwrites, new files compete with backfill for the RAM that spilling frees.
    creators = Recording(cluster, "fill", workers_per_node=1, step_count=500)
    creators.wait_for_progress(operation_count=10)
    fault_time = time.time()
    check_fault_during_overwrites(cluster, inject_fault, overwriters)
    assert any(operation.writes and operation.start > fault_time
               for operation in creators.check_promises())
    fill.check_promises()


@pytest.mark.parametrize("inject_fault", SILENT_FAULTS)
def test_fault_without_ssd_at_85_percent_of_the_capacity(start_cluster, inject_fault):
    """Nodes refuse writes before 85% of --memory, so the capacity is that of statfs."""
    cluster = start_cluster(node_count=16, memory_bytes=384 * MIB, disk_bytes=0, uses_cgroups=True)
    capacity_bytes_per_node = 2 * shutil.disk_usage(cluster.nodes[0].mount).total / 16
    writer_bytes_per_node = 2 * BulkWrites.max_cell_count * BulkWrites.cell_sizes[0]
    fill = fill_nodes(cluster, 0.85 * capacity_bytes_per_node - writer_bytes_per_node)
    check_fault_during_overwrites(cluster, inject_fault, start_overwriters(cluster))
    fill.check_promises()


@pytest.mark.parametrize("inject_fault", SILENT_FAULTS)
def test_fault_without_ssd_after_enospc(start_cluster, inject_fault):
    """The memory is as full as applications can make it. Only the fill may get an error."""
    cluster = start_cluster(node_count=8, memory_bytes=256 * MIB, disk_bytes=0, uses_cgroups=True)
    overwriters = start_overwriters(cluster)
    fill = fill_store(cluster, mix="fill_evenly")
    check_fault_during_overwrites(cluster, inject_fault, overwriters)
    assert any(operation.error == "ENOSPC" for operation in fill.check_promises(["ENOSPC"]))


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
