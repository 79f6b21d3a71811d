"""The promise checker's load on lock files and temporary files, while nodes pause or die."""

import time

import pytest

from tools.fault_cluster.recording import Recording
from tools.promise_checker.checks.lock_tenures import GRACE_PERIOD_SECONDS

pytest_plugins = ["fault_fixtures"]

PAUSED_RANK = 3


@pytest.mark.parametrize("is_preloaded", [False, True], ids=["mount", "preload"])
def test_pause_outlasts_the_grace_period(start_cluster, is_preloaded):
    cluster = start_cluster()
    recording = Recording(cluster, "locks", workers_per_node=4, is_preloaded=is_preloaded)
    recording.wait_for_progress()
    cluster.pause_node(PAUSED_RANK)
    cluster.wait_until_evicted([PAUSED_RANK])
    time.sleep(GRACE_PERIOD_SECONDS)
    recording.wait_for_progress(cluster.network.get_other_ranks([PAUSED_RANK]))
    cluster.resume_node(PAUSED_RANK)
    cluster.wait_until_protected()
    recording.wait_for_progress()
    recording.check_promises()
