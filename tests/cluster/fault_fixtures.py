"""The pytest plugin of the fault tests."""

import os
from contextlib import ExitStack

import pytest

from support.system import find_mounts, find_processes, wait_until
from tools.fault_cluster.cluster import BUILD_DIRECTORY, Cluster, ClusterOptions


def is_sanitized_build():
    return BUILD_DIRECTORY.name.endswith(("asan", "tsan"))


def check_daemons(cluster):
    """No daemon has died by itself, and none has exceeded --memory (P6)."""
    logs = "".join(node.read_logs() for node in cluster.nodes)
    print(logs)
    assert "Sanitizer" not in logs
    live_ranks = cluster.get_live_ranks()
    assert set(cluster.network.get_other_ranks(live_ranks)) <= cluster.crashed_ranks
    assert not any(cgroup.get_oom_kill_count() for cgroup in cluster.cgroups)
    if not is_sanitized_build():  # A sanitizer's shadow memory is resident too.
        peak_rss_bytes = [cluster.nodes[rank].get_memory_bytes("VmHWM") for rank in live_ranks]
        assert max(peak_rss_bytes, default=0) <= cluster.options.memory_bytes


@pytest.fixture
def start_cluster(tmp_path):
    """Returns a function that starts one `Cluster` with the given `ClusterOptions` fields."""
    if os.geteuid() != 0:
        pytest.skip("network namespaces and cgroups need root")

    def start(**options):
        cluster = Cluster(tmp_path, ClusterOptions(**options), cleanup)
        cleanup.callback(check_daemons, cluster)
        return cluster

    with ExitStack() as cleanup:
        yield start
    wait_until(lambda: not find_processes(tmp_path) and not find_mounts(tmp_path))
