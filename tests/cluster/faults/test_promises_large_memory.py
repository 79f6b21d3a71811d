"""The promise checker's load on daemons that are large enough to prefetch and to lend pages."""

import pytest

from tools.fault_cluster.recording import Recording

pytest_plugins = ["fault_fixtures"]

MEMORY_BYTES = 4 << 30  # It is taken only when it is used.
FAULTY_RANK = 3


def crash_daemon(cluster):
    cluster.crash_daemon(FAULTY_RANK)


def power_off_node(cluster):
    cluster.power_off_node(FAULTY_RANK)


def pause_until_evicted(cluster):
    cluster.pause_node(FAULTY_RANK)
    cluster.wait_until_protected(absent_ranks=[FAULTY_RANK])
    cluster.resume_node(FAULTY_RANK)


def isolate_until_evicted(cluster):
    cluster.disconnected_ranks.add(FAULTY_RANK)
    cluster.network.isolate_nodes([FAULTY_RANK])
    cluster.wait_until_protected(absent_ranks=[FAULTY_RANK])
    cluster.network.heal_partitions()


@pytest.mark.parametrize(
    "inject_fault", [crash_daemon, power_off_node, pause_until_evicted, isolate_until_evicted])
def test_large_daemons_keep_the_promises(start_cluster, inject_fault):
    cluster = start_cluster(node_count=6, memory_bytes=MEMORY_BYTES)
    recording = Recording(cluster, is_preloaded=True)
    recording.wait_for_progress()
    inject_fault(cluster)
    cluster.wait_until_protected()
    recording.wait_for_progress()
    recording.check_promises()
