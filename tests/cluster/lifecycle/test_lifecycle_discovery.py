"""Nodes and commands learn of restarts, and never take one store for another."""

import json
import os
import shutil
import signal

import pytest

from support.manual_daemons import wait_until_ready
from support.store import wait_for_exit
from support.system import signal_processes, wait_until

WAIT_AND_WRITE = """echo started; until [ -e "$0" ]; do sleep 0.1; done
mkdir -p "$MAYFLY_ROOT/out" && echo data > "$MAYFLY_ROOT/out/file"
"""


def start_job(store, node_count, directory):
    directory.mkdir()
    job = store.spawn_cli("run", *store.get_options(node_count), "--no-preload", "--stage-out",
                          "/out", directory / "out", "--", "sh", "-c", WAIT_AND_WRITE,
                          directory / "proceed")
    assert job.stdout.readline() == "started\n"
    return job


def assert_job_completes(job, directory):
    (directory / "proceed").touch()
    wait_for_exit(job)
    assert (directory / "out/file").read_text() == "data\n"


def crash_node(store, rank):
    store.kill_node(rank)
    wait_until(lambda: store.get_node(rank)["state"] == "dead")


def test_run_stages_out_after_every_node_was_restarted(store, tmp_path):
    job = start_job(store, 3, tmp_path / "job")
    for rank in (2, 1, 0):
        crash_node(store, rank)
        wait_until_ready(store.spawn_cli(
            "daemon", *store.get_options(3), "--rank", rank, "--secret-file",
            store.state_directory / "store.key", "--rendezvous",
            store.get_node(rank - 1)["address"]))
        store.wait_until_protected(3)
    assert_job_completes(job, tmp_path / "job")


def test_run_whose_store_has_ended_spares_the_next_store(store, tmp_path):
    old_job = start_job(store, 2, tmp_path / "old")
    old_job.send_signal(signal.SIGSTOP)
    store.run_cli("down")
    new_job = start_job(store, 2, tmp_path / "new")
    old_job.send_signal(signal.SIGCONT)
    wait_for_exit(old_job, 125, timeout=30)
    assert_job_completes(new_job, tmp_path / "new")


def test_run_reports_the_teardown_that_has_ended_its_command(store, tmp_path):
    job = store.spawn_cli(
        "run", *store.get_options(2), "--no-preload", "--stage-out", "/out", tmp_path / "out", "--",
        "sh", "-c",
        'mkdir "$MAYFLY_ROOT/out"; echo started; while [ -e "$MAYFLY_ROOT/out" ]; do :; done')
    assert job.stdout.readline() == "started\n"
    crash_node(store, 1)  # Otherwise it might outlive COMMAND, and accept a heartbeat.
    store.run_cli("down")
    assert "the store was torn down" in wait_for_exit(job, 125).stderr


@pytest.mark.sanitizer
def test_node_that_was_paused_during_all_restarts_learns_of_them(store, daemons):
    own_state = ["--state-dir", store.directory / "own-state"]
    supervisors = [daemons.spawn_rank(rank, *own_state * (rank == 3)) for rank in range(4)]
    for supervisor in supervisors:
        wait_until_ready(supervisor)
    paused_pids = [store.get_node(3)[name] for name in ("pid", "supervisor_pid")]
    signal_processes(paused_pids, signal.SIGSTOP)
    store.wait_until_protected(3)
    for rank in range(3):
        crash_node(store, rank)
        supervisors[rank] = daemons.spawn_rank(rank)
        wait_until_ready(supervisors[rank])
        store.wait_until_protected(3)
    signal_processes(paused_pids, signal.SIGCONT)
    store.wait_until_protected(4)

    def knows_all_nodes():
        nodes = json.loads(store.run_cli("status", "--json", *own_state).stdout)["nodes"]
        return [node["supervisor_pid"] for node in nodes] == [item.pid for item in supervisors]

    wait_until(lambda: all(knows_all_nodes() for _ in range(20)))
    store.run_cli("down", *own_state)
    for supervisor in supervisors:
        wait_for_exit(supervisor)


def reboot_two_of_four_ranks(store, daemons, are_others_paused):
    """Erases the state of ranks 0 and 1, and returns a function that starts a rank again."""
    def spawn_rank(rank, *options):
        state = ["--state-dir", store.directory / f"state-{rank}"] * (rank < 2)
        return daemons.spawn_rank(rank, "--min-nodes=2", *state, *options)

    supervisors = [spawn_rank(rank) for rank in range(4)]
    for supervisor in supervisors:
        wait_until_ready(supervisor)
    for rank in (0, 1):
        (store.directory / f"state-{rank}/store.nodes").unlink()
        supervisors[rank].kill()
        wait_until(lambda: not (store.directory / f"state-{rank}").exists())
        store.wait_until_protected(3 - rank)
    if are_others_paused:
        signal_processes([supervisor.pid for supervisor in supervisors[2:]], signal.SIGSTOP)
    return spawn_rank


@pytest.mark.parametrize("are_others_paused", [False, True])
def test_restarted_ranks_without_state_form_no_second_store(store, daemons, are_others_paused):
    spawn_rank = reboot_two_of_four_ranks(store, daemons, are_others_paused)
    first, _ = spawn_rank(0), spawn_rank(1)
    expected_cause = "cannot remove --first-start" if are_others_paused else "is already running"
    assert expected_cause in first.stderr.readline()
    wait_for_exit(first, 1)


def test_restarted_ranks_exclude_no_silent_rank(store, daemons):
    spawn_rank = reboot_two_of_four_ranks(store, daemons, are_others_paused=True)
    for path in store.directory.parent.glob("secret.*"):
        path.unlink()
    # The exclusion takes half of --deadline. A timeout of the bring-up would hide the bug.
    first, _ = spawn_rank(0, "--deadline=20s"), spawn_rank(1, "--deadline=20s")
    assert not any(" is ready at " in line for line in first.stderr)


def test_store_without_first_start_file_requires_all_ranks(store, daemons):
    daemons.first_start_file.unlink()
    supervisors = [daemons.spawn_rank(rank, "--min-nodes=2", "--deadline=4s") for rank in range(3)]
    errors = [wait_for_exit(supervisor, 1).stderr for supervisor in supervisors]
    assert "--min-nodes does not apply: cannot remove --first-start-file" in errors[0]
    for supervisor in [daemons.spawn_rank(rank, "--min-nodes=2") for rank in range(4)]:
        wait_until_ready(supervisor)


def test_rank_0_without_state_joins_through_a_live_node(store, daemons):
    state_directory = store.directory / "state-0"
    supervisors = [daemons.spawn_rank(rank, *["--state-dir", state_directory] * (rank == 0))
                   for rank in range(4)]
    for supervisor in supervisors:
        wait_until_ready(supervisor)
    (store.get_mounts()[1] / "file").write_text("saved")
    (state_directory / "store.nodes").unlink()
    supervisors[0].kill()
    wait_until(lambda: not state_directory.exists())
    store.wait_until_protected(3)
    address = store.get_status()["nodes"][1]["address"]
    wait_until_ready(daemons.spawn_rank(0, "--state-dir", state_directory, "--rendezvous", address))
    store.wait_until_protected(4)
    assert (store.get_mounts()[0] / "file").read_text() == "saved"


def test_ranks_with_different_shared_options_are_refused(daemons):
    first, _ = daemons.spawn_rank(0), daemons.spawn_rank(1, "--archive-concurrency=7")
    assert "--archive-concurrency 7', but rank 0 has" in wait_for_exit(first, 1).stderr


def test_teardown_keeps_an_earlier_log_in_the_state_directory(store):
    store.state_directory.mkdir(0o700)
    (store.state_directory / "node-0.log").write_text("earlier")
    options = store.get_options(2)
    store.run_cli("run", *options[:options.index("--log-dir")], "--", "true")
    assert os.listdir(store.state_directory) == ["node-0.log"]
    shutil.rmtree(store.state_directory)
