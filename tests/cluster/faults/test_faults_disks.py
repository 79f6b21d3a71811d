"""Faults of one node's disk, under the promise checker's load."""

import pytest

from tools.fault_cluster.cluster import MIB
from tools.fault_cluster.polling import wait_until
from tools.fault_cluster.recording import Recording, fill_nodes

pytest_plugins = ["fault_fixtures"]

FAULTY_RANK = 2
CRASHED_RANK = 3
# Twice the documented 10 s, since other tests share the machine.
STALL_LIMIT_SECONDS = 20


@pytest.fixture
def disk_weights():
    return (1,)


@pytest.fixture
def cluster(start_cluster, disk_weights):
    return start_cluster(node_count=5, memory_bytes=128 * MIB, disk_bytes=384 * MIB,
                         separate_disk_ranks=(FAULTY_RANK,), disk_weights=disk_weights)


def get_faulty_node(cluster):
    return cluster.get_status()["nodes"][FAULTY_RANK]


def crash_node_and_check(cluster, recordings):
    """The store's claim of two copies must be true. No node may have got an error."""
    wait_until(lambda: cluster.get_status()["state"] == "ready", "all data has two copies")
    assert cluster.get_status()["evictions"] == 0
    cluster.crash_daemon(CRASHED_RANK)
    cluster.wait_until_evicted([CRASHED_RANK])
    for recording in recordings:
        recording.check_promises(divides_read_back=True)
        recording.check_stalls(STALL_LIMIT_SECONDS)


@pytest.mark.parametrize(("fault", "disk_weights"), [
    pytest.param("failed", (1,), id="failed"), pytest.param("hung", (1,), id="hung"),
    pytest.param("read_only", (1,), id="read_only"),
    pytest.param("failed", (1, 3), id="one_of_two_failed")])
def test_unusable_disk_retires_its_node(cluster, fault):
    first_fill = fill_nodes(cluster, 100 * MIB)
    recording = Recording(cluster, workers_per_node=1)
    recording.wait_for_progress()
    disk, pid = cluster.disks[FAULTY_RANK][0], get_faulty_node(cluster)["pid"]
    {"failed": disk.fail_all_io, "hung": disk.block_writes,
     "read_only": lambda: disk.refuse_writes(pid)}[fault]()
    second_fill = fill_nodes(cluster, 40 * MIB)
    wait_until(lambda: get_faulty_node(cluster)["state"] == "retired", "the node is retired")
    recording.wait_for_progress()
    crash_node_and_check(cluster, [recording, first_fill, second_fill])


def test_full_disk_causes_no_error_while_other_nodes_have_space(cluster):
    first_fill = fill_nodes(cluster, 80 * MIB)
    cluster.disks[FAULTY_RANK][0].use_up_space(get_faulty_node(cluster)["pid"])
    second_fill = fill_nodes(cluster, 100 * MIB)
    nodes = cluster.get_status()["nodes"]
    assert nodes[FAULTY_RANK]["capacity_bytes"] < nodes[0]["capacity_bytes"] / 2
    crash_node_and_check(cluster, [first_fill, second_fill])


def test_scrubber_repairs_blocks_that_nobody_reads(cluster):
    fill = fill_nodes(cluster, 60 * MIB)
    wait_until(lambda: get_faulty_node(cluster)["scrubbed_bytes"] > 0, "the disk holds data")
    cluster.disks[FAULTY_RANK][0].corrupt_blocks(get_faulty_node(cluster)["pid"], 200)
    wait_until(lambda: get_faulty_node(cluster)["scrub_repaired_blocks"] > 0, "a block is repaired")
    fill.check_promises(divides_read_back=True)
