"""Locally placed files, reads from backups and delegated locks, across faults and rebalancing."""

import pytest

from tools.fault_cluster.cluster import Cluster
from tools.fault_cluster.recording import Recording
from tools.promise_checker.history import Kind

pytest_plugins = ["fault_fixtures"]

OPERATION_COUNT = 100
REJOINING_RANK = 3


def isolate_node(cluster, rank):
    cluster.disconnected_ranks.add(rank)
    cluster.network.isolate_nodes([rank])


@pytest.mark.parametrize("disconnect_node, kill_node, is_preloaded", [
    (Cluster.pause_node, Cluster.crash_daemon, False),
    (isolate_node, Cluster.power_off_node, True),
])
def test_node_dies_after_another_has_rejoined(start_cluster, disconnect_node, kill_node,
                                              is_preloaded):
    cluster = start_cluster(node_count=5)
    recording = Recording(cluster, "locality", is_preloaded=is_preloaded)
    recording.wait_for_progress(operation_count=OPERATION_COUNT)
    disconnect_node(cluster, REJOINING_RANK)
    cluster.wait_until_protected(absent_ranks=[REJOINING_RANK])
    cluster.network.heal_partitions()
    cluster.resume_node(REJOINING_RANK)
    cluster.wait_until_protected()
    recording.wait_for_progress(operation_count=OPERATION_COUNT)
    kill_node(cluster, 1)
    cluster.wait_until_protected()
    recording.wait_for_progress(operation_count=OPERATION_COUNT)
    history = recording.check_promises(reader_ranks=[REJOINING_RANK, 2])
    assert {operation.kind for operation in history if operation.is_acknowledged} >= {
        Kind.WRITE, Kind.READ, Kind.UPDATE_LOCKED, Kind.READ_LOCKED}
