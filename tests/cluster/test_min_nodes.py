"""With --min-nodes, bring-up excludes bad ranks, names them, and the store works without them."""

import os
import signal
import subprocess

import pytest

from support.manual_daemons import wait_until_ready
from support.store import wait_for_exit
from support.system import wait_until
from test_bring_up import assert_mounts_share_files, fail_bring_up, install_faulty_mpirun


def assert_ready_without(store, excluded_ranks):
    status = store.get_status()
    assert (status["state"], status["evictions"]) == ("ready", 0)
    assert [node["state"] for node in status["nodes"]] == [
        "excluded" if rank in excluded_ranks else "ready" for rank in range(4)]
    assert_mounts_share_files([mount for rank, mount in enumerate(store.get_mounts())
                               if rank not in excluded_ranks])


def occupy_mount_points(directory, ranks):
    for rank in ranks:
        (directory / str(rank)).mkdir(parents=True)
        (directory / str(rank) / "file").touch()


def test_job_runs_without_missing_ranks(store, tmp_path):
    install_faulty_mpirun(store, tmp_path, [0, 3])
    result = store.run_job(
        4, "--launcher", "mpi", "--min-nodes", "2", "--deadline", "8s",
        "--stage-out", "/", tmp_path / "archive",
        "--", "sh", "-c", 'printf %s "$MAYFLY_HOSTS" > "$MAYFLY_ROOT/hosts"')
    assert "excluded rank 1: missing" in result.stderr
    assert "excluded rank 2: missing" in result.stderr
    assert (tmp_path / "archive/hosts").read_text() == os.uname().nodename
    store.assert_nothing_left()


def test_ranks_that_cannot_mount_are_excluded_without_a_wait(store, tmp_path):
    occupy_mount_points(tmp_path / "mounts", [1, 2])
    result = store.run_cli("up", *store.get_options(4), "--min-nodes", "2", "--deadline", "1h",
                           "--mount", tmp_path / "mounts")
    assert result.stdout.startswith("ready: 2 nodes")
    assert f"excluded rank 2: cannot mount over {tmp_path}/mounts/2" in result.stderr
    assert_ready_without(store, [1, 2])


@pytest.mark.parametrize(
    "bad_ranks, expected_message",
    [([1, 2], "--min-nodes is 3, and bring-up had already excluded rank"), ([0], "rank 0: cannot")],
)
def test_too_many_failures_or_that_of_rank_0_end_bring_up(store, tmp_path, bad_ranks,
                                                          expected_message):
    occupy_mount_points(tmp_path / "mounts", bad_ranks)
    message = fail_bring_up(store, "--min-nodes", "3", "--mount", tmp_path / "mounts")
    assert expected_message in message


def test_minimum_above_the_node_count_is_refused(store):
    message = fail_bring_up(store, "--min-nodes", "5", expected_code=2)
    assert "--min-nodes 5 exceeds the node count 4" in message


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_rank_that_hangs_or_crashes_is_excluded_and_can_join_later(store, daemons, signal_number):
    options = ["--min-nodes", "3", "--deadline", "10s"]
    supervisors = [daemons.spawn_rank(rank, *options) for rank in range(3)]
    wait_until(lambda: len(list(store.directory.glob("disk/*"))) == 3)
    victim = supervisors.pop()
    victim.send_signal(signal_number)
    supervisors.append(daemons.spawn_rank(3, *options))
    for supervisor in supervisors:
        wait_until_ready(supervisor)
    if signal_number == signal.SIGSTOP:
        victim.terminate()
        victim.send_signal(signal.SIGCONT)
    wait_for_exit(victim, None)
    assert_ready_without(store, [2])

    wait_until_ready(daemons.spawn_rank(2, *options))
    store.wait_until_protected(4)
    assert (store.get_mounts()[2] / "file").read_text() == "shared"


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="nothing blocks the mount directory of an excluded node")
def test_mount_directory_of_an_excluded_node_fails(store, daemons, tmp_path):
    supervisors = [daemons.spawn_rank(rank, "--min-nodes=3") for rank in range(3)]
    excluded = daemons.spawn_rank(3, "--min-nodes=3", "--disk-dir=/proc/missing", "--mount",
                                  tmp_path / "mount")
    supervisors[0].stderr.readline()
    excluded.wait(60)
    assert subprocess.run(["mkdir", "--parents", tmp_path / "mount/results"]).returncode != 0
