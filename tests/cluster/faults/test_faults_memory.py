"""Faults in a store that is nearly or completely full. The fixture checks the peak RSS."""

import os
import statistics

import pytest

from tools.fault_cluster.cluster import MIB, Cluster
from tools.fault_cluster.full_memory import (VICTIM_RANK, check_fault_during_overwrites,
                                             check_fault_with_ssd, check_fault_without_ssd,
                                             start_overwriters)
from tools.fault_cluster.polling import wait_until
from tools.fault_cluster.recording import Recording, fill_nodes, fill_store

pytest_plugins = ["fault_fixtures"]

SILENT_FAULTS = [Cluster.power_off_node, Cluster.pause_node]
HOST_MEMORY_BYTES = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


@pytest.mark.xdist_group("large_disk")  # Each case needs over 5 GiB of disk space.
@pytest.mark.parametrize("inject_fault", SILENT_FAULTS)
def test_fault_with_ssd_at_85_percent_of_the_memory(start_cluster, inject_fault):
    cluster = start_cluster(node_count=5, memory_bytes=512 * MIB, disk_bytes=1536 * MIB,
                            uses_cgroups=True)
    check_fault_with_ssd(cluster, inject_fault)


@pytest.mark.xdist_group("large_store")
@pytest.mark.parametrize("inject_fault", SILENT_FAULTS)
def test_fault_without_ssd_at_85_percent_of_the_memory(start_cluster, inject_fault):
    """Fewer or smaller nodes refuse writes before data fills 85% of --memory."""
    node_count, memory_bytes = 32, 1024 * MIB
    # Other tests run beside it, and so does the other case without --dist loadgroup.
    if HOST_MEMORY_BYTES < 3 * node_count * memory_bytes:
        pytest.skip("the host has less than 96 GiB of RAM")
    cluster = start_cluster(node_count=node_count, memory_bytes=memory_bytes, disk_bytes=0,
                            uses_cgroups=True)
    check_fault_without_ssd(cluster, inject_fault)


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


def test_paused_node_gets_its_share_of_the_data_back(start_cluster):
    def has_its_share():
        used_bytes = [node["memory_used_bytes"] for node in cluster.get_status()["nodes"]]
        return used_bytes[VICTIM_RANK] >= 0.7 * statistics.mean(used_bytes)

    cluster = start_cluster(node_count=5, memory_bytes=256 * MIB, disk_bytes=0)
    fill = fill_nodes(cluster, 64 * MIB)
    check_fault_during_overwrites(cluster, Cluster.pause_node, start_overwriters(cluster))
    wait_until(has_its_share, "the rejoined node holds data again")
    # The reads of this node's shards now depend on copies that have migrated.
    cluster.crash_daemon(VICTIM_RANK + 1)
    fill.check_promises()


def test_full_store_refuses_writes_and_drops_none(start_cluster):
    cluster = start_cluster(disk_bytes=0)
    recording = Recording(cluster)
    recording.wait_for_progress()
    fill = fill_store(cluster)
    recording.wait_for_progress(operation_count=2000)
    assert any(operation.error == "ENOSPC" for operation in recording.check_promises(["ENOSPC"]))
    fill.check_promises(["ENOSPC"])
