"""The promise checker's load while one daemon gets 1% of a core."""

import pytest

from tools.fault_cluster.cgroup import limit_processor_time
from tools.fault_cluster.cluster import FIRST_LEADER_RANK
from tools.fault_cluster.polling import wait_until
from tools.fault_cluster.recording import Recording

pytest_plugins = ["fault_fixtures"]

NODE_COUNT = 6
NON_VOTER_RANK = 5


@pytest.mark.parametrize("rank", [NON_VOTER_RANK, FIRST_LEADER_RANK])
def test_starved_daemon_gives_up_its_copies_and_fails_no_healthy_node(start_cluster, rank):
    cluster = start_cluster(node_count=NODE_COUNT)
    other_ranks = cluster.network.get_other_ranks([rank])
    pid = cluster.get_status()["nodes"][rank]["pid"]
    cluster.disconnected_ranks.add(rank)
    recording = Recording(cluster, workers_per_node=1)
    bulk_writes = Recording(cluster, "bulk", other_ranks[:2], workers_per_node=1)
    recording.wait_for_progress(operation_count=100)
    bulk_writes.wait_for_progress(operation_count=30)
    with limit_processor_time(pid, percent=1):
        cluster.wait_until_protected(absent_ranks=[rank])
        bulk_writes.wait_for_progress(operation_count=30)
        bulk_writes.stop_workers()
        recording.wait_for_progress(other_ranks, operation_count=100)
        assert cluster.get_status()["nodes"][rank]["state"] != "ready"
    wait_until(lambda: "enough processor time again" in cluster.nodes[rank].read_logs(),
               f"rank {rank} has noticed the end of its starvation")
    recording.check_promises(reader_ranks=[rank, other_ranks[0]])
    bulk_writes.check_promises()
    assert cluster.read_evicted_ranks() in ([], [rank])
