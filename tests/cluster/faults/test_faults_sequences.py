"""Several faults in one run, under the promise checker's load."""

import json
import os
import shutil
import signal
import time

import pytest

from tools.fault_cluster.cluster import Cluster
from tools.fault_cluster.polling import wait_until
from tools.fault_cluster.recording import Recording, fill_store
from tools.promise_checker.cells import decode_cells
from tools.promise_checker.history import Kind
from tools.promise_checker.workloads.own_files import get_cell_size

pytest_plugins = ["fault_fixtures"]


def stage_out_files(cluster, fill, history):
    """Stages out the files of `fill`, verifies them, and returns the copied and failed paths."""
    archive, report = cluster.directory / "archive", cluster.directory / "report.jsonl"
    result = cluster.run_command(cluster.get_live_ranks()[0], "stage-out", f"/{fill.name}", archive,
                                 "--report", report)
    records = [json.loads(line) for line in report.read_text().splitlines()]
    failed_paths = {record["path"] for record in records if record["status"] == "failed"}
    copied_paths = {record["path"] for record in records} - failed_paths
    assert (result.returncode != 0) == bool(failed_paths), result.stderr

    expected_cells = {write.target: write.writes for write in history if write.writes}
    for path in copied_paths:
        data = (archive / path).read_bytes()
        assert decode_cells(path, data, get_cell_size(path)) == expected_cells[path]
    return copied_paths, failed_paths


def test_nodes_die_one_after_another_down_to_one(start_cluster):
    cluster = start_cluster()
    fill = fill_store(cluster, step_count=8)
    recording = Recording(cluster, workers_per_node=1)
    last_rank = 5
    for index, rank in enumerate([0, 7, 1, 4, 2, 6, 3]):
        cluster.wait_until_protected()
        recording.wait_for_progress()
        (cluster.power_off_node if index % 2 else cluster.crash_daemon)(rank)
    wait_until(lambda: cluster.get_status()["state"] == "read_only", "the store is read-only")
    read_only_time = time.time()
    recording.wait_for_progress(operation_count=100)

    operations = [operation for operation in recording.check_promises(["EROFS", "EIO"])
                  if operation.node == last_rank]
    # Only a mutation that was in flight at the last death has an unknown outcome.
    unknown = [operation for operation in operations if operation.error == "EIO"]
    # If that was the writeback of a mapping, the file is damaged, and its later reads fail too.
    for writeback in [operation for operation in unknown if operation.kind == Kind.WRITE_MAPPED]:
        unknown = [operation for operation in unknown if operation.start < writeback.end
                   or (operation.kind, operation.target) != (Kind.READ, writeback.target)]
    assert len(unknown) <= 1
    for operation in unknown:
        assert operation.writes or operation.publishes or operation.kind == Kind.TRUNCATE
        assert operation.start < read_only_time < operation.end
        assert 5 <= operation.end - operation.start < 15, "EIO must follow 5 s as the last node"
    writes = [operation for operation in operations if operation.writes]
    assert {write.error for write in writes[-20:]} == {"EROFS"}
    copied_paths, failed_paths = stage_out_files(cluster, fill, fill.check_promises())
    assert (len(copied_paths), failed_paths) == (8 * len(cluster.nodes), set())


@pytest.mark.parametrize("first_fault, second_fault", [
    (Cluster.pause_node, Cluster.crash_daemon),
    (Cluster.crash_daemon, Cluster.pause_node),
    (Cluster.pause_node, Cluster.pause_node),
])
def test_second_fault_during_backfill(start_cluster, first_fault, second_fault):
    cluster = start_cluster()
    fill = fill_store(cluster, step_count=100)
    recording = Recording(cluster)
    recording.wait_for_progress()
    with cluster.network.limit_send_rate(6, megabits_per_second=50):  # Prolongs its backfill.
        first_fault(cluster, 2)
        cluster.wait_until_evicted([2])
        # The new backups then hold writes that rank 2 lacks. A given rank's workers can wait
        # for the limited link until the backfill has ended.
        recording.wait_for_any_progress([0, 1, 3, 4, 5, 7], operation_count=20)
        second_fault(cluster, 6)
    cluster.wait_until_evicted([2, 6])
    assert cluster.get_status()["state"] == "unavailable"
    cluster.resume_node(2)
    cluster.resume_node(6)
    cluster.wait_until_protected()
    recording.wait_for_progress()
    recording.check_promises()
    fill.check_promises()


@pytest.mark.parametrize("kill_node, rank, has_state", [
    (Cluster.crash_daemon, 0, True),
    (Cluster.power_off_node, 3, True),
    (Cluster.power_off_node, 3, False),
])
def test_restarted_node_catches_up_before_it_answers(start_cluster, kill_node, rank, has_state):
    cluster = start_cluster(node_count=4)
    recording = Recording(cluster)
    recording.wait_for_progress()
    kill_node(cluster, rank)
    if not has_state:
        shutil.rmtree(cluster.nodes[rank].state_directory)
    cluster.network.heal_partitions()
    cluster.restart_node(rank)
    later_recording = Recording(cluster)
    later_recording.wait_for_progress()
    cluster.wait_until_protected()
    cluster.crash_daemon(1)
    cluster.wait_until_protected()
    later_recording.wait_for_progress()
    recording.check_promises(reader_ranks=[rank, 2])
    later_recording.check_promises(reader_ranks=[rank, 2])


def test_restarts_restore_a_store_of_two_nodes(start_cluster):
    cluster = start_cluster(node_count=2)
    fills = []
    for kill_node, rank in [(Cluster.crash_daemon, 0), (Cluster.power_off_node, 1)]:
        fills.append(fill_store(cluster, step_count=8))
        kill_node(cluster, rank)
        cluster.network.heal_partitions()
        wait_until(lambda: cluster.get_status()["state"] == "read_only", "the store is read-only")
        cluster.restart_node(rank)
        cluster.wait_until_protected()
    cluster.crashed_ranks.clear()  # No call was in flight at a crash, so none may fail.
    for fill in fills:
        fill.check_promises()


def test_restart_replaces_a_member_after_a_restart_that_never_joined(start_cluster):
    cluster = start_cluster(node_count=2)
    survivor_pid = cluster.get_status()["nodes"][0]["pid"]
    cluster.power_off_node(1)
    cluster.network.heal_partitions()
    # The survivor's supervisor records the first restart, which its daemon does not hear of.
    os.kill(survivor_pid, signal.SIGSTOP)
    cluster.restart_node(1)
    cluster.power_off_node(1)
    os.kill(survivor_pid, signal.SIGCONT)
    cluster.network.heal_partitions()
    cluster.restart_node(1)
    cluster.wait_until_protected()
    (cluster.nodes[1].mount / "file").write_text("data")
    assert (cluster.nodes[0].mount / "file").read_text() == "data"


def test_crash_of_both_holders_gives_eio_and_stage_out_names_the_loss(start_cluster):
    cluster = start_cluster(daemon_options=("--io-timeout=2s",))
    fill = fill_store(cluster, step_count=24)
    for inject_fault in (cluster.pause_node, cluster.crash_daemon):
        inject_fault(2)
        inject_fault(6)
    cluster.wait_until_evicted([2, 6])

    history = fill.check_promises(["EIO"])
    assert any(operation.error == "EIO" for operation in history)
    copied_paths, failed_paths = stage_out_files(cluster, fill, history)
    assert "new" in failed_paths
    assert copied_paths == {read.target for read in history if read.reads}
