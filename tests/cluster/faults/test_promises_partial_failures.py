"""Each partial failure under the promise checker's load, and then the crash of another node.

The crash follows as soon as `status` claims two copies, so a false claim loses data.
"""

import time

import pytest

from tools.fault_cluster.cluster import MIB
from tools.fault_cluster.polling import wait_until
from tools.fault_cluster.recording import Recording, fill_nodes
from tools.promise_checker.checks.lock_tenures import (GRACE_PERIOD_SECONDS, collect_tenures,
                                                       find_overlaps)
from tools.promise_checker.history import Kind

pytest_plugins = ["fault_fixtures"]

NODE_COUNT = 5
FAULTY_RANK = 2
CRASHED_RANK = 3
MEMORY_BYTES = 128 * MIB
OPERATION_COUNT = 50
DEFAULT_IO_TIMEOUT_SECONDS = 60


class Load:
    """Data beyond RAM and four mixes, of which two use the preload library.

    It needs 2.6 GiB of disk space, so its tests form two `xdist_group`s.
    """

    def __init__(self, cluster):
        self.cluster = cluster
        self.fill = fill_nodes(cluster, MEMORY_BYTES * 0.75)
        self.recordings = {
            mix: Recording(cluster, mix, workers_per_node=1, is_preloaded=is_preloaded)
            for mix, is_preloaded in [("posix", False), ("cold", True), ("lock_files", False),
                                      ("private", True)]}
        self.wait_for_progress()

    def wait_for_progress(self, ranks=None):
        for recording in self.recordings.values():
            recording.wait_for_progress(ranks, OPERATION_COUNT)

    def crash_node(self):
        wait_until(lambda: self.cluster.get_status()["state"] == "ready", "all data has two copies")
        self.cluster.crash_daemon(CRASHED_RANK)
        self.cluster.wait_until_evicted([CRASHED_RANK])

    def check_promises(self):
        self.wait_for_progress()
        for recording in self.recordings.values():
            recording.stop_workers()
        for recording in [*self.recordings.values(), self.fill]:
            recording.check_promises(divides_read_back=True)


CLUSTER_OPTIONS = {"node_count": NODE_COUNT, "memory_bytes": MEMORY_BYTES,
                   "disk_bytes": 1024 * MIB, "separate_disk_ranks": (FAULTY_RANK,)}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**CLUSTER_OPTIONS)


def get_faulty_node(cluster):
    return cluster.get_status()["nodes"][FAULTY_RANK]


DISK_FAULTS = {
    "failed": lambda cluster, pid: cluster.disks[FAULTY_RANK][0].fail_all_io(),
    "read_only": lambda cluster, pid: cluster.disks[FAULTY_RANK][0].refuse_writes(pid),
    "hung": lambda cluster, pid: cluster.io_cgroups[FAULTY_RANK].set_limit("bps", 2),
    "slow": lambda cluster, pid: cluster.io_cgroups[FAULTY_RANK].set_limit("iops", 20),
}


@pytest.mark.xdist_group("load_1")
@pytest.mark.parametrize("fault", DISK_FAULTS)
def test_crash_after_an_unusable_disk(cluster, fault):
    load = Load(cluster)
    DISK_FAULTS[fault](cluster, get_faulty_node(cluster)["pid"])
    wait_until(lambda: get_faulty_node(cluster)["state"] == "retired", "the node is retired")
    load.crash_node()
    load.check_promises()
    assert cluster.read_evicted_ranks() == [CRASHED_RANK]


@pytest.mark.xdist_group("load_2")
def test_crash_after_a_full_disk(cluster):
    load = Load(cluster)
    node = get_faulty_node(cluster)
    cluster.disks[FAULTY_RANK][0].use_up_space(node["pid"])
    second_fill = fill_nodes(cluster, 60 * MIB)
    assert get_faulty_node(cluster)["capacity_bytes"] < node["capacity_bytes"]
    load.crash_node()
    load.check_promises()
    second_fill.check_promises(divides_read_back=True)
    assert cluster.read_evicted_ranks() == [CRASHED_RANK]


def test_crash_after_the_scrubber_has_passed_over_rotted_blocks(cluster):
    fill = fill_nodes(cluster, 60 * MIB)
    wait_until(lambda: get_faulty_node(cluster)["scrubbed_bytes"] > 0, "the disk holds data")
    cluster.disks[FAULTY_RANK][0].corrupt_blocks(get_faulty_node(cluster)["pid"], 200)
    wait_until(lambda: get_faulty_node(cluster)["scrub_repaired_blocks"] == 200,
               "all blocks are repaired")
    cluster.crash_daemon(CRASHED_RANK)
    cluster.wait_until_protected()
    fill.check_promises(divides_read_back=True)


LINK_FAULTS = {
    "mtu_mismatch": lambda network: network.drop_large_packets(FAULTY_RANK, max_bytes=1000),
    "packet_loss": lambda network: network.lose_packets(FAULTY_RANK, percent=20),
}


@pytest.mark.xdist_group("load_2")
@pytest.mark.parametrize("fault", LINK_FAULTS)
def test_crash_while_a_link_is_degraded(start_cluster, fault):
    # The calls of the evicted node wait for the end of its fault, which has no fixed duration.
    cluster = start_cluster(**CLUSTER_OPTIONS, daemon_options=("--io-timeout=1h",))
    load = Load(cluster)
    cluster.disconnected_ranks.add(FAULTY_RANK)
    with LINK_FAULTS[fault](cluster.network):
        cluster.wait_until_evicted([FAULTY_RANK])
        load.crash_node()
        load.wait_for_progress(cluster.network.get_other_ranks([FAULTY_RANK, CRASHED_RANK]))
    repair_time = time.time()
    load.check_promises()
    for recording in load.recordings.values():
        recording.check_stalls(DEFAULT_IO_TIMEOUT_SECONDS)
        recording.check_recovery(repair_time, DEFAULT_IO_TIMEOUT_SECONDS)
    assert cluster.read_evicted_ranks() == [FAULTY_RANK, CRASHED_RANK]


@pytest.mark.xdist_group("load_2")
def test_crash_while_a_node_is_100_times_slower(cluster):
    """The node may stay or be evicted. The other nodes must make progress in both cases."""
    load = Load(cluster)
    cluster.disconnected_ranks.add(FAULTY_RANK)
    with cluster.nodes[FAULTY_RANK].throttle_daemon(run_seconds=0.001, stop_seconds=0.1):
        load.wait_for_progress(cluster.network.get_other_ranks([FAULTY_RANK]))
        load.crash_node()
    load.check_promises()
    assert set(cluster.read_evicted_ranks()) <= {FAULTY_RANK, CRASHED_RANK}


@pytest.mark.parametrize("is_preloaded", [False, True], ids=["mount", "preload"])
@pytest.mark.parametrize("outlasts_grace_period", [False, True], ids=["short", "long"])
def test_crash_after_a_pause_under_lock_files_and_unnamed_files(start_cluster, is_preloaded,
                                                                outlasts_grace_period):
    cluster = start_cluster(node_count=NODE_COUNT)
    # Each worker holds a lock half of the time, so one of 16 almost certainly does at the pause.
    contended = Recording(cluster, "lock_files", workers_per_node=16, is_preloaded=is_preloaded)
    private = Recording(cluster, "private", is_preloaded=is_preloaded)
    contended.wait_for_progress()
    private.wait_for_progress(operation_count=OPERATION_COUNT)
    cluster.pause_node(FAULTY_RANK)
    cluster.wait_until_evicted([FAULTY_RANK])
    if outlasts_grace_period:
        time.sleep(GRACE_PERIOD_SECONDS)
        contended.wait_for_progress(cluster.network.get_other_ranks([FAULTY_RANK]), 1000)
    cluster.resume_node(FAULTY_RANK)
    cluster.wait_until_protected()
    contended.wait_for_progress()
    cluster.crash_daemon(CRASHED_RANK)
    cluster.wait_until_evicted([CRASHED_RANK])
    private.wait_for_progress(operation_count=OPERATION_COUNT)
    private_history = private.check_promises()
    assert any(operation.kind == Kind.READ_TEMPORARY for operation in private_history)
    tenures = [tenure for tenure in collect_tenures(contended.check_promises())
               if tenure.lock.node != CRASHED_RANK]
    if outlasts_grace_period:
        assert any(find_overlaps(tenures, clock_skew=0)), "no lock was revoked"
