"""The promise checker's S3 load on every node, with one injected fault in each test."""

import pytest

from tools.fault_cluster.cluster import FIRST_LEADER_RANK
from tools.fault_cluster.recording import Recording
from tools.promise_checker.history import Kind

pytest_plugins = ["fault_fixtures"]

OPERATION_COUNT = 100


def pause_until_evicted(cluster):
    cluster.pause_node(3)
    cluster.wait_until_evicted([3])
    cluster.resume_node(3)


def power_off_leader(cluster):
    cluster.power_off_node(FIRST_LEADER_RANK)


@pytest.mark.parametrize("inject_fault", [pause_until_evicted, power_off_leader])
def test_objects_keep_the_promises(start_cluster, inject_fault):
    cluster = start_cluster()
    recording = Recording(cluster, "s3", workers_per_node=1)
    recording.wait_for_progress(operation_count=OPERATION_COUNT)
    inject_fault(cluster)
    cluster.wait_until_protected()
    recording.wait_for_progress(operation_count=OPERATION_COUNT)
    history = recording.check_promises()
    assert {operation.kind for operation in history if operation.is_acknowledged} >= {
        Kind.REPLACE, Kind.READ_REPLACED, Kind.CREATE_EXCLUSIVE, Kind.UPDATE_LOCKED, Kind.LIST}
