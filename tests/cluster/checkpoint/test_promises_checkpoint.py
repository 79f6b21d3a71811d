"""Several processes on every node open, write and flush one file, across faults."""

import pytest

from tools.fault_cluster.cluster import Cluster
from tools.fault_cluster.recording import Recording
from tools.promise_checker.history import Kind

pytest_plugins = ["fault_fixtures"]

FAULTY_RANK = 3


@pytest.mark.parametrize("inject_fault, is_preloaded", [
    (Cluster.pause_node, False),
    (Cluster.power_off_node, True),
])
def test_deferred_flushes_are_visible_across_a_fault(start_cluster, inject_fault, is_preloaded):
    cluster = start_cluster(node_count=5)
    recording = Recording(cluster, "checkpoint", is_preloaded=is_preloaded)
    recording.wait_for_progress(operation_count=1000)
    inject_fault(cluster, FAULTY_RANK)
    cluster.wait_until_protected(absent_ranks=[FAULTY_RANK])
    cluster.resume_node(FAULTY_RANK)
    cluster.wait_until_protected()
    recording.wait_for_progress(operation_count=1000)
    history = recording.check_promises()
    assert {operation.kind for operation in history if operation.is_acknowledged} >= {
        Kind.WRITE, Kind.READ, Kind.TRUNCATE}
