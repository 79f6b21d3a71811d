"""The promise checker's load while one node passes heartbeats but hardly any data."""

import time
from contextlib import ExitStack

import pytest

from tools.fault_cluster.cluster import FIRST_LEADER_RANK
from tools.fault_cluster.recording import Recording

pytest_plugins = ["fault_fixtures"]

NODE_COUNT = 6
NON_VOTER_RANK = 5
# Longer than the detection and eviction of a degraded node.
OBSERVATION_SECONDS = 10
# The measurement of a busy node can take 18 s, and other tests share the machine.
STALL_LIMIT_SECONDS = 40
# The calls of an evicted node wait for the end of its fault, which lasts until the others have made
# progress. `check_stalls` limits the calls of the others, and `check_recovery` its own.
DAEMON_OPTIONS = ("--io-timeout=1h",)
RECOVERY_LIMIT_SECONDS = 60  # The default I/O timeout.


def drop_large_packets(cluster, rank):
    return cluster.network.drop_large_packets(rank, max_bytes=1000)


def lose_packets(cluster, rank):
    return cluster.network.lose_packets(rank, percent=20)


def start_loads(cluster, other_ranks):
    recording = Recording(cluster)
    bulk_writes = Recording(cluster, "bulk", other_ranks[:2], workers_per_node=1)
    recording.wait_for_progress()
    bulk_writes.wait_for_progress(operation_count=30)
    return recording, bulk_writes


@pytest.mark.parametrize("degrade_node, rank", [
    (drop_large_packets, NON_VOTER_RANK),
    (drop_large_packets, FIRST_LEADER_RANK),
    (lose_packets, NON_VOTER_RANK),
    (lose_packets, FIRST_LEADER_RANK),
])
def test_degraded_node_is_evicted_once_until_it_recovers(start_cluster, degrade_node, rank):
    cluster = start_cluster(node_count=NODE_COUNT, daemon_options=DAEMON_OPTIONS)
    other_ranks = cluster.network.get_other_ranks([rank])
    recording, bulk_writes = start_loads(cluster, other_ranks)
    cluster.disconnected_ranks.add(rank)
    with degrade_node(cluster, rank):
        cluster.wait_until_evicted([rank])
        bulk_writes.wait_for_progress(operation_count=30)
        bulk_writes.stop_workers()
        time.sleep(OBSERVATION_SECONDS)
        recording.wait_for_progress(other_ranks)
        cluster.wait_until_protected(absent_ranks=[rank])
    repair_time = time.time()
    cluster.wait_until_protected()
    recording.wait_for_progress()
    recording.check_promises(reader_ranks=[rank, other_ranks[0]])
    bulk_writes.check_promises()
    for load in (recording, bulk_writes):
        load.check_stalls(STALL_LIMIT_SECONDS)
        load.check_recovery(repair_time, RECOVERY_LIMIT_SECONDS)
    assert cluster.read_evicted_ranks() == [rank]


def test_throttled_daemon_gives_up_its_copies_and_serves_its_workers(start_cluster):
    rank = NON_VOTER_RANK
    cluster = start_cluster(node_count=NODE_COUNT)
    other_ranks = cluster.network.get_other_ranks([rank])
    recording, bulk_writes = start_loads(cluster, other_ranks)
    cluster.disconnected_ranks.add(rank)
    with cluster.nodes[rank].throttle_daemon(run_seconds=0.001, stop_seconds=0.2):
        cluster.wait_until_protected(absent_ranks=[rank])
        bulk_writes.wait_for_progress(operation_count=30)
        bulk_writes.stop_workers()
        time.sleep(OBSERVATION_SECONDS)
        recording.wait_for_progress(other_ranks)
        # Its recorders can wait minutes for locks that faster nodes keep taking.
        path = cluster.nodes[rank].mount / "private"
        path.write_text("data")
        assert path.read_text() == "data"
    cluster.wait_until_protected()
    recording.wait_for_progress()
    recording.check_promises(reader_ranks=[rank, other_ranks[0]])
    bulk_writes.check_promises()
    for load in (recording, bulk_writes):
        load.check_stalls(STALL_LIMIT_SECONDS)
    assert cluster.read_evicted_ranks() in ([], [rank])


@pytest.mark.parametrize("limited_ranks", [[NON_VOTER_RANK], range(NODE_COUNT)],
                         ids=["one_link", "all_links"])
def test_saturated_links_evict_nobody(start_cluster, limited_ranks):
    cluster = start_cluster(node_count=NODE_COUNT)
    with ExitStack() as limits:
        for rank in limited_ranks:
            limits.enter_context(cluster.network.limit_send_rate(rank, megabits_per_second=100))
        recording = Recording(cluster, "bulk", workers_per_node=4)
        recording.wait_for_progress(operation_count=30)
        time.sleep(OBSERVATION_SECONDS)
        recording.stop_workers()
    recording.check_promises()
    assert cluster.read_evicted_ranks() == []
