"""While a node is restarted, no path below its mount directory leads to the local disk."""

import contextlib
import os
import pwd
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

from support.manual_daemons import ManualDaemons, wait_until_ready
from support.ports import reserve_port
from support.store import Store, wait_for_exit
from support.system import wait_until
from support.unprivileged import copy_programs, get_unprivileged_prefix

# Opens a file in a loop. For each input line, prints the errors so far after the next success.
OPEN_LOOP = """
import errno, os, select, sys
errors = set()
while True:
    try:
        os.close(os.open(sys.argv[1], os.O_RDONLY))
    except OSError as error:
        errors.add(errno.errorcode[error.errno])
        continue
    if select.select([0], [], [], 0)[0]:
        input()
        print(*errors, flush=True)
"""


def start_process(stack, command):
    process = stack.enter_context(
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    )
    stack.callback(process.kill)
    return process


def exchange_line(process):
    print(file=process.stdin, flush=True)
    line = process.stdout.readline()
    assert line
    return line


@pytest.fixture(params=["current user", "nobody"])
def store(request, tmp_path, monkeypatch):
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        new_store = Store(directory / "store")
        if request.param == "nobody":
            if os.geteuid() != 0:
                pytest.skip("acting as another user needs root")
            user = pwd.getpwnam("nobody")
            copy_programs(directory, "mayfly", monkeypatch)
            for path in [directory, new_store.directory]:
                os.chown(path, user.pw_uid, user.pw_gid)
            namespace = start_process(stack, [*get_unprivileged_prefix(user, tmp_path), "cat"])
            exchange_line(namespace)
            new_store.command_prefix = [
                *("nsenter", f"--target={namespace.pid}", "--mount"),
                *(f"--setuid={user.pw_uid}", f"--setgid={user.pw_gid}"),
            ]
        yield stack.enter_context(new_store)


@pytest.mark.parametrize("victims", [("pid", "supervisor_pid"), ("supervisor_pid", "pid")], ids=str)
def test_existing_file_is_never_missing_during_restarts(store, victims):
    mount = store.directory / "mount"
    mount.mkdir(0o750)
    os.chown(mount, store.directory.stat().st_uid, -1)
    options = ["--mount", mount, "--state-dir", store.directory / "own-state"]
    with contextlib.ExitStack() as stack:
        daemons = ManualDaemons(store, 4, stack.enter_context(reserve_port()))
        supervisors = [daemons.spawn_rank(rank) for rank in range(3)]
        for supervisor in [*supervisors, daemons.spawn_rank(3, *options)]:
            wait_until_ready(supervisor)
        subprocess.run([*store.command_prefix, "touch", mount / "file"], check=True, timeout=30)
        reader = start_process(
            stack, [*store.command_prefix, sys.executable, "-c", OPEN_LOOP, mount / "file"]
        )
        assert exchange_line(reader).split() == []

        for victim in victims:
            os.kill(store.get_node(3)[victim], signal.SIGKILL)
            wait_until(lambda: store.get_node(3)["state"] == "dead")
            wait_for_exit(daemons.spawn_rank(3, *options, "--disk-dir", "/proc/missing"), 1)
            wait_until_ready(daemons.spawn_rank(3, *options))
            store.wait_until_protected(4)
            errors = set(exchange_line(reader).split())
            assert errors and errors <= {"ENOTCONN", "ECONNABORTED", "EACCES"}

    os.kill(store.get_node(3)["supervisor_pid"], signal.SIGKILL)
    store.run_cli("down")
    wait_until(lambda: store.find_leftovers() == ["mount"])
    assert mount.lstat().st_mode == 0o40750
    mount.rmdir()


def assert_writes_fail(store, mount):
    command = [*store.command_prefix, "mkdir", "--parents", mount / "results"]
    assert subprocess.run(command, timeout=30).returncode != 0


def test_mount_of_a_terminated_node_fails_until_its_restart(store):
    store.start(3)
    os.kill(store.get_node(2)["supervisor_pid"], signal.SIGTERM)
    store.wait_until_protected(2)
    assert_writes_fail(store, store.mounts[2])
    wait_until_ready(store.spawn_cli(
        "daemon", *store.get_options(3), "--rank=2", "--rendezvous", store.get_node(0)["address"],
        "--secret-file", store.state_directory / "store.key"))
    store.wait_until_protected(3)


def test_doctor_leaves_the_mount_of_a_dead_node_failing(store):
    mount_options = ["--mount", store.directory / "mount"]
    store.start(3, *mount_options)
    os.kill(store.get_node(0)["supervisor_pid"], signal.SIGKILL)
    store.wait_until_protected(2)
    store.run_cli("doctor", *store.get_options(3), *mount_options, "--state-dir",
                  store.directory / "other", expected_code=1)
    assert_writes_fail(store, store.mounts[0])


def test_mount_keeps_failing_after_a_restart_attempt_that_reaches_no_peer(store):
    options = ["--state-dir", store.directory / "own-state"]
    with reserve_port() as port:
        daemons = ManualDaemons(store, 3, port)
        supervisors = [daemons.spawn_rank(rank, *options * (rank == 2)) for rank in range(3)]
        for supervisor in supervisors:
            wait_until_ready(supervisor)
        supervisors[2].kill()
        store.wait_until_protected(2)
        for supervisor in supervisors[:2]:
            supervisor.send_signal(signal.SIGSTOP)
        wait_for_exit(daemons.spawn_rank(2, *options, "--deadline=2s"), 1)
        assert_writes_fail(store, store.directory / "own-state/mnt")


def test_restarted_rank_0_waits_for_a_silent_peer(store):
    with reserve_port() as port:
        daemons = ManualDaemons(store, 2, port)
        supervisors = daemons.start_all()
        supervisors[0].kill()
        wait_until(lambda: store.get_node(0)["state"] == "dead")
        supervisors[1].send_signal(signal.SIGSTOP)
        successor = daemons.spawn_rank(0, "--deadline=60s")
        time.sleep(3)  # The first search times out.
        supervisors[1].send_signal(signal.SIGCONT)
        wait_until_ready(successor)
        store.wait_until_protected(2)


def test_teardown_removes_a_dead_mount_behind_a_link_to_another_file_system(store):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as target, reserve_port() as port:
        os.chown(target, store.directory.stat().st_uid, -1)
        link = store.directory.with_name("link")
        link.symlink_to(target)
        daemons = ManualDaemons(store, 3, port)
        supervisors = [daemons.spawn_rank(rank, *["--mount", link] * (rank == 2))
                       for rank in range(3)]
        for supervisor in supervisors:
            wait_until_ready(supervisor)
        supervisors[2].kill()
        store.wait_until_protected(2)
        store.run_cli("down")
        try:
            assert os.stat(target).st_mode == 0o40700
        finally:
            subprocess.run(["fusermount3", "-u", "-z", "-q", target], timeout=10)
