"""The promise checker's load on every node, with one injected fault in each test."""

import time

import pytest

from tools.fault_cluster.cluster import FIRST_LEADER_RANK, Cluster
from tools.fault_cluster.polling import wait_until
from tools.fault_cluster.recording import Recording
from tools.promise_checker.history import NON_POSIX_MIX_KINDS, Kind

pytest_plugins = ["fault_fixtures"]

FOLLOWER_RANK = 3

with_and_without_preload = pytest.mark.parametrize("is_preloaded", [False, True],
                                                   ids=["mount", "preload"])


@pytest.mark.parametrize("is_mixed", [False, True], ids=["mount", "preload_beside_mount"])
def test_no_fault_means_no_error_and_no_eviction(start_cluster, is_mixed):
    cluster = start_cluster()
    recording = Recording(cluster, is_preloaded=is_mixed, shares_nodes=is_mixed)
    recording.wait_for_progress(operation_count=1000)
    history = recording.check_promises()
    kinds = {operation.kind for operation in history if operation.is_acknowledged}
    assert kinds == set(Kind) - NON_POSIX_MIX_KINDS
    assert cluster.read_evicted_ranks() == []


@pytest.mark.parametrize("kill_node, rank", [
    pytest.param(Cluster.crash_daemon, FIRST_LEADER_RANK, marks=pytest.mark.sanitizer),
    (Cluster.crash_daemon, FOLLOWER_RANK),
    (Cluster.power_off_node, FIRST_LEADER_RANK),
    (Cluster.power_off_node, FOLLOWER_RANK),
])
@with_and_without_preload
def test_node_dies_before_its_writers_close(start_cluster, kill_node, rank, is_preloaded):
    cluster = start_cluster()
    recording = Recording(cluster, is_preloaded=is_preloaded)
    unclosed_writes = Recording(cluster, "bulk", [rank], is_preloaded=is_preloaded)
    recording.wait_for_progress()
    unclosed_writes.wait_for_progress(operation_count=30)
    kill_node(cluster, rank)
    cluster.wait_until_protected()
    recording.wait_for_progress()
    recording.check_promises()
    assert not any(operation.publishes for operation in unclosed_writes.check_promises())


@pytest.mark.parametrize("ranks", [
    [FOLLOWER_RANK],
    [FIRST_LEADER_RANK],
    pytest.param([2, 6], marks=pytest.mark.sanitizer),
    [FIRST_LEADER_RANK, 1],
], ids=str)
@with_and_without_preload
def test_paused_nodes_resume_with_open_descriptors(start_cluster, ranks, is_preloaded):
    cluster = start_cluster()
    recording = Recording(cluster, is_preloaded=is_preloaded)
    recording.wait_for_progress()
    for rank in ranks:
        cluster.pause_node(rank)
    cluster.wait_until_evicted(ranks)
    if len(ranks) == 1:  # With two, the workers wait for the shards that both hold.
        recording.wait_for_progress(cluster.network.get_other_ranks(ranks))
    for rank in ranks:
        cluster.resume_node(rank)
    cluster.wait_until_protected()
    recording.wait_for_progress()
    recording.check_promises(reader_ranks=[*ranks, 7])


def test_job_is_suspended_for_longer_than_the_io_timeout(start_cluster):
    cluster = start_cluster()
    recording = Recording(cluster)
    recording.wait_for_progress()
    for rank in cluster.get_live_ranks():
        cluster.pause_node(rank)
    time.sleep(62)
    for rank in cluster.get_live_ranks():
        cluster.resume_node(rank)
    recording.wait_for_progress()
    history = recording.check_promises()
    assert all(operation.is_acknowledged or operation.has_lost_race for operation in history)


@pytest.mark.parametrize("rank, drops_sent, drops_received", [
    pytest.param(FOLLOWER_RANK, True, True, marks=pytest.mark.sanitizer),
    (FOLLOWER_RANK, True, False),
    (FOLLOWER_RANK, False, True),
    (FIRST_LEADER_RANK, True, True),
    (FIRST_LEADER_RANK, False, True),
])
def test_others_continue_while_a_node_is_partitioned(start_cluster, rank, drops_sent,
                                                     drops_received):
    cluster = start_cluster()
    other_ranks = cluster.network.get_other_ranks([rank])
    recording = Recording(cluster)
    recording.wait_for_progress()
    cluster.disconnected_ranks.add(rank)
    if drops_sent:
        cluster.network.drop_packets([rank], other_ranks)
    if drops_received:
        cluster.network.drop_packets(other_ranks, [rank])
    cluster.wait_until_protected(absent_ranks=[rank])
    recording.wait_for_progress(other_ranks)
    cluster.network.heal_partitions()
    cluster.wait_until_protected()
    recording.wait_for_progress()
    recording.check_promises(reader_ranks=[rank, 7])


def test_one_failed_link_evicts_one_of_its_ends(start_cluster):
    cluster = start_cluster()
    recording = Recording(cluster)
    recording.wait_for_progress()
    cluster.disconnected_ranks.update([5, 6])
    cluster.network.drop_packets([5], [6])
    wait_until(cluster.read_evicted_ranks, "a node is evicted")
    recording.wait_for_progress(cluster.network.get_other_ranks([5, 6]))
    cluster.network.heal_partitions()
    cluster.wait_until_protected()
    recording.wait_for_progress()
    recording.check_promises(reader_ranks=[5, 6])
    assert set(cluster.read_evicted_ranks()) <= {5, 6}


def test_partition_into_halves_loses_nothing(start_cluster):
    cluster = start_cluster()
    minority = [FIRST_LEADER_RANK, 1, 6, 7]  # Two of the five voters.
    recording = Recording(cluster)
    recording.wait_for_progress()
    cluster.disconnected_ranks.update(minority)
    cluster.network.isolate_nodes(minority)
    cluster.wait_until_evicted(minority)
    cluster.network.heal_partitions()
    cluster.wait_until_protected()
    recording.wait_for_progress()
    recording.check_promises(reader_ranks=[1, 2])
