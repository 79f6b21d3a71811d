"""Teardown leaves no process, mount or file, whatever was killed or paused before (P5)."""

import contextlib
import errno
import fcntl
import os
import signal
import subprocess
import sys
import time

import pytest

from support.expected_failures import require_success
from support.manual_daemons import wait_until_ready
from support.store import wait_for_exit
from support.system import find_mounts, find_processes, signal_processes, wait_until

# The supervisor and the command line share the first name.
PROCESS_NAMES = ["mayfly", "mayfly-data", "mount-watchdog", "mayfly-monitor", "mayfly-cleanup"]


def find_pids(store, name):
    return [pid for pid, other in find_processes(store.directory).items() if other == name]


@pytest.mark.sanitizer
@pytest.mark.parametrize("launcher", ["local", "mpi"])
def test_nothing_is_left_when_down_returns(start_store, launcher):
    store = start_store(4, "--launcher", launcher)
    assert set(find_processes(store.directory).values()) >= set(PROCESS_NAMES)
    store.run_cli("down")
    assert not store.find_leftovers()
    assert "no store is running" in store.run_cli("status", expected_code=1).stderr


def test_down_ends_calls_that_wait_for_a_paused_node(start_store):
    store = start_store()
    (store.mounts[0] / "file").write_text("data")
    reader = subprocess.Popen(
        ["sh", "-c", "exec 3<file; echo opened; read line; cat file"],
        cwd=store.mounts[0],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    reader.stdout.readline()
    store.pause_node(0)
    with pytest.raises(subprocess.TimeoutExpired):
        reader.communicate(b"\n", timeout=0.5)
    store.run_cli("down")
    assert not store.find_leftovers()
    assert reader.wait(timeout=10) != 0


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("names", [*([name] for name in PROCESS_NAMES), PROCESS_NAMES], ids=str)
def test_down_after_a_signal_to_processes(start_store, names, signal_number):
    store = start_store()
    pids = [pid for name in names for pid in find_pids(store, name)]
    signal_processes(pids, signal.SIGSTOP)  # No victim may react to the death of another.
    signal_processes(pids, signal_number)
    store.run_cli("down")
    store.assert_nothing_left()


@pytest.mark.parametrize("name", ["mayfly", "mayfly-data"])
def test_store_without_data_processes_removes_itself(start_store, name):
    store = start_store()
    signal_processes(find_pids(store, name), signal.SIGKILL)
    store.assert_nothing_left()


@pytest.mark.parametrize("name", PROCESS_NAMES)
@pytest.mark.parametrize("delay_seconds", [0, 0.01, 0.03, 0.06, 0.1, 0.15])
def test_sigkill_at_any_point_of_a_run_leaves_nothing(store, name, delay_seconds):
    job = store.spawn_cli("run", *store.get_options(4), "--", "sleep", "0.05")
    while not (pids := find_pids(store, name)) and job.poll() is None:
        pass
    time.sleep(delay_seconds)
    signal_processes((find_pids(store, name) or pids)[-1:], signal.SIGKILL)
    wait_for_exit(job, expected_code=None)
    store.assert_nothing_left()


@pytest.mark.parametrize("delay_seconds", [0, 0.01, 0.03, 0.1, 0.5])
def test_killed_run_without_a_plan_leaves_nothing(store, delay_seconds):
    # The last argument lets the check for leftovers recognize the command.
    command = ["sh", "-c", "sleep 600; true", store.state_directory]
    job = store.spawn_cli("run", *store.get_options(4), "--", *command)
    wait_until(store.state_directory.exists)
    time.sleep(delay_seconds)
    job.kill()
    store.assert_nothing_left()


def test_mount_of_a_killed_supervisor_refuses_access_while_the_store_runs(store, daemons):
    own_state = store.directory / "state-of-rank-3"
    supervisors = [daemons.spawn_rank(rank) for rank in range(3)]
    supervisors.append(daemons.spawn_rank(3, "--state-dir", own_state))
    assert all("is ready" in supervisor.stderr.readline() for supervisor in supervisors)
    supervisors[3].kill()
    store.wait_until_protected(3)
    with pytest.raises(OSError) as failure:
        (own_state / "mnt/file").write_text("lost")
    # Root ignores the mode of the directory beneath, so its dead mount must stay.
    is_root = os.geteuid() == 0
    assert failure.value.errno == (errno.ENOTCONN if is_root else errno.EACCES)
    assert len(find_mounts(own_state)) == is_root
    store.run_cli("down")
    store.assert_nothing_left()


@pytest.mark.sanitizer
def test_supervisor_of_a_dead_node_keeps_the_mount_failing_until_teardown(store, daemons):
    supervisors = daemons.start_all()
    store.kill_node(0)
    store.wait_until_protected(3)
    with pytest.raises(OSError) as failure:
        (store.mounts[0] / "file").write_text("lost")
    assert failure.value.errno == errno.ENOTCONN
    assert supervisors[0].poll() is None
    store.run_cli("down")
    for supervisor in supervisors:
        wait_for_exit(supervisor)


def test_sigterm_tears_down_only_its_own_node(store, daemons):
    supervisors = daemons.start_all()
    (store.mounts[1] / "file").write_text("kept")
    supervisors[1].terminate()
    wait_for_exit(supervisors[1])
    with pytest.raises(OSError):
        (store.mounts[1] / "results").mkdir(parents=True)
    assert len(find_pids(store, "mayfly-data")) == 3
    assert (store.mounts[2] / "file").read_text() == "kept"
    for supervisor in supervisors:
        supervisor.terminate()
    store.assert_nothing_left()


def test_existing_directories_keep_their_files_and_modes(store):
    directories = [store.state_directory, store.directory / "disk", store.directory / "mounts/1"]
    for directory in directories:
        directory.mkdir(0o750, parents=True)
    (store.state_directory / "notes").touch()
    expected_modes = {path: path.stat().st_mode for path in store.directory.rglob("*")}
    store.start(3, "--mount", store.directory / "mounts")
    os.kill(store.get_node(1)["supervisor_pid"], signal.SIGKILL)
    store.run_cli("down")
    assert {path: path.stat().st_mode for path in store.directory.rglob("*")} == expected_modes
    subprocess.run(["rm", "-r", *store.directory.iterdir()], check=True)


# Has a slot but no /proc/PID/exe, as a killed supervisor has while the kernel frees its memory.
EXITING_SLOT_HOLDER = """
import ctypes, fcntl, os, signal, sys, threading, time
fcntl.lockf(os.open(sys.argv[1], os.O_RDWR), fcntl.LOCK_EX, 1, 3)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
threading.Thread(
    target=lambda: (signal.sigwait([signal.SIGTERM]), time.sleep(0.3), os._exit(0))).start()
print(flush=True)
ctypes.CDLL(None).pthread_exit(None)
"""


def test_down_waits_for_the_slot_of_an_exiting_process(start_store):
    store = start_store(2)
    pids = find_processes(store.directory)
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        signal_processes(pids, signal_number)
    with subprocess.Popen([sys.executable, "-c", EXITING_SLOT_HOLDER,
                           store.state_directory / "store.lock"], stdout=subprocess.PIPE) as holder:
        try:
            holder.stdout.readline()
            wait_until(lambda: not os.path.exists(f"/proc/{holder.pid}/exe"))
            store.run_cli("down")
        finally:
            holder.kill()
    store.assert_nothing_left()


def test_up_replaces_a_store_whose_processes_were_all_killed(start_store):
    store = start_store()
    (store.mounts[0] / "old").touch()
    pids = find_processes(store.directory)
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        signal_processes(pids, signal_number)
    wait_until(lambda: not any(os.path.exists(f"/proc/{pid}") for pid in pids))
    store.start(3)
    assert os.listdir(store.mounts[0]) == []


def start_with_last_rank_on_another_host(store, daemons):
    other_host = ["unshare", "--uts", "sh", "-c", 'hostname other && exec "$0" "$@"']
    supervisors = [daemons.spawn_rank(rank) for rank in range(3)]
    slow = daemons.spawn_rank(3, "--state-dir", store.directory / "other",
                              command_prefix=other_host)
    for supervisor in (*supervisors, slow):
        wait_until_ready(supervisor)
    return [*supervisors, slow]


@pytest.mark.skipif(os.geteuid() != 0, reason="a host name of its own needs root")
def test_down_repeats_its_request_to_a_slow_host(store, daemons):
    *supervisors, slow = start_with_last_rank_on_another_host(store, daemons)
    slow.send_signal(signal.SIGSTOP)
    down = store.spawn_cli("down")
    wait_for_exit(supervisors[0])
    time.sleep(2.2)  # The first attempt times out after 2 s.
    slow.send_signal(signal.SIGCONT)
    assert wait_for_exit(down).stderr == ""
    wait_for_exit(slow, timeout=10)


@pytest.mark.skipif(os.geteuid() != 0, reason="a host name of its own needs root")
def test_down_fails_if_a_paused_daemon_remains_on_another_host(store, daemons):
    paused = start_with_last_rank_on_another_host(store, daemons)[3]
    paused.send_signal(signal.SIGSTOP)
    assert "data of rank 3 remain" in store.run_cli("down", expected_code=1).stderr
    store.run_cli("down", "--state-dir", store.directory / "other")


@pytest.mark.skipif(os.geteuid() != 0, reason="a host name of its own needs root")
def test_s3_env_refuses_the_loopback_endpoint_of_another_host(store, daemons):
    start_with_last_rank_on_another_host(store, daemons)
    assert "--s3-interface" in store.run_cli("s3-env", "--rank=3", expected_code=1).stderr


def test_bring_up_waits_for_a_simultaneous_mount_at_its_directory(store, daemons, tmp_path):
    (tmp_path / "mount").mkdir()
    with contextlib.ExitStack() as stack:
        descriptor = os.open(tmp_path / "mount", os.O_RDONLY)
        stack.callback(os.close, descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_EX)  # As another store between its check and its mount.
        supervisors = [daemons.spawn_rank(rank, *["--mount", tmp_path / "mount"] * (rank == 0))
                       for rank in range(4)]
        assert "another process has locked it" in supervisors[0].stderr.readline()


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="no process is left to remove the mounts and files")
def test_nothing_is_left_after_sigkill_of_all_processes(start_store):
    with require_success():
        store = start_store(2)
    pids = find_processes(store.directory)
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        signal_processes(pids, signal_number)
    store.assert_nothing_left(timeout_seconds=2)
