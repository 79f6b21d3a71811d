"""The return of a node after a link fault that outlasts TCP's retries or a failed replacement."""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.expected_failures import require_success
from support.system import wait_until
from tools.fault_cluster.node import Node
from tools.fault_cluster.recording import Recording

pytest_plugins = ["fault_fixtures"]

FAULTY_RANK = 5
# A connection that is blocked from the eviction on retransmits after about 26 s and 52 s.
FAULT_SECONDS = 33
MAX_RETURN_SECONDS = 12


def test_node_works_again_soon_after_a_long_mtu_mismatch(start_cluster):
    cluster = start_cluster(node_count=6)
    contents = os.urandom(8 << 20)
    (cluster.nodes[0].mount / "input").write_bytes(contents)
    recording = Recording(cluster, ranks=cluster.network.get_other_ranks([FAULTY_RANK]))
    recording.wait_for_progress(operation_count=30)
    with ThreadPoolExecutor() as executor:
        with cluster.network.drop_large_packets(FAULTY_RANK, max_bytes=1000):
            cluster.wait_until_evicted([FAULTY_RANK])
            recording.stop_workers()
            read = executor.submit((cluster.nodes[FAULTY_RANK].mount / "input").read_bytes)
            time.sleep(FAULT_SECONDS)
        assert read.result(MAX_RETURN_SECONDS) == contents
        write = executor.submit((cluster.nodes[FAULTY_RANK].mount / "output").write_bytes, contents)
        assert write.result(MAX_RETURN_SECONDS) == len(contents)
    assert cluster.read_evicted_ranks() == [FAULTY_RANK]


def test_node_works_again_soon_after_a_long_pause_without_a_network(start_cluster):
    cluster = start_cluster(node_count=6)
    recording = Recording(cluster, ranks=[FAULTY_RANK], workers_per_node=16)
    recording.wait_for_progress()
    cluster.network.isolate_nodes([FAULTY_RANK])
    time.sleep(0.2)  # The workers' requests are then unacknowledged on the node's connections.
    cluster.pause_node(FAULTY_RANK)
    time.sleep(FAULT_SECONDS)
    cluster.network.heal_partitions()
    cluster.resume_node(FAULTY_RANK)
    with ThreadPoolExecutor() as executor:
        directory = cluster.nodes[FAULTY_RANK].mount
        writes = [executor.submit((directory / str(index)).write_text, "data")
                  for index in range(32)]
        assert not wait(writes, MAX_RETURN_SECONDS).not_done
    assert [write.result() for write in writes] == [4] * 32
    recording.check_promises()


def test_replaced_daemon_that_has_returned_ends_with_the_store(start_cluster):
    cluster = start_cluster(node_count=4)
    replaced = cluster.nodes[3]
    cluster.disconnected_ranks.add(3)
    cluster.network.isolate_nodes([3])
    cluster.wait_until_evicted([3])
    replacement = Node(cluster.directory / "node3-replacement", cluster.get_daemon_command(
        rank=3, prefix=cluster.network.namespaces[0].get_command_prefix()))
    replacement.start_supervisor()
    try:
        wait_until(replacement.is_ready)
        cluster.network.heal_partitions()
        wait_until(lambda: "another daemon has replaced this one" in replaced.read_logs(), 60)
        time.sleep(2)  # Its supervisor asks for the store's state once a second.
        assert replaced.has_daemon()
        cluster.crashed_ranks.update(range(4))
        assert cluster.run_command(0, "down").returncode == 0
        wait_until(lambda: replaced.supervisor.poll() is not None)
        assert not replaced.has_daemon() and not replaced.state_directory.exists()
    finally:
        replacement.tear_down()


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="rank 0 keeps the address of the daemon that never joined")
def test_two_members_are_writable_after_a_partition_with_a_refused_replacement(start_cluster):
    with require_success():
        cluster = start_cluster(node_count=2)
        cluster.disconnected_ranks.add(1)
        cluster.network.isolate_nodes([1])
        node_table_path = cluster.nodes[0].state_directory / "store.nodes"
        original_node_table = node_table_path.read_bytes()
        # The cluster keeps its network until the cleanup process of each "node*" has finished.
        replacement = Node(cluster.directory / "node1-replacement", cluster.get_daemon_command(
            rank=1, prefix=cluster.network.namespaces[0].get_command_prefix()))
        replacement.start_supervisor()
        try:
            wait_until(lambda: node_table_path.read_bytes() != original_node_table)
            wait_until(lambda: cluster.get_status(0)["state"] == "read_only")
            time.sleep(3)  # The supervisor forwards new addresses to its daemon once a second.
        finally:
            replacement.tear_down()
        cluster.network.heal_partitions()
    wait_until(lambda: cluster.get_status(0)["state"] == "ready", 8)
