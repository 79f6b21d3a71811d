"""Stores are separate from each other, and admit only the job's user (P7)."""

import os
import pwd
import random
import shutil
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from support.store import wait_for_exit
from support.system import find_processes

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="acting as another user needs root")


def test_two_stores_do_not_meet(start_store):
    first, second = start_store(), start_store()
    (first.mounts[0] / "first").write_text("1")
    (second.mounts[0] / "second").write_text("2")
    assert os.listdir(first.mounts[1]) == ["first"]
    first.run_cli("down")
    assert os.listdir(second.mounts[1]) == ["second"]
    assert second.get_status()["state"] == "ready"


def test_state_directory_and_mount_in_use_are_refused(start_store, store):
    running = start_store()
    (running.mounts[0] / "file").write_text("kept")
    assert "is in use" in running.run_cli("up", *running.get_options(3), expected_code=1).stderr
    assert "is in use" in running.run_job(3, "--", "true", expected_code=121).stderr
    options = [*store.get_options(3), "--mount", running.mounts[0].parent]
    assert "already a mount point" in store.run_cli("up", *options, expected_code=1).stderr
    assert {(mount / "file").read_text() for mount in running.mounts} == {"kept"}


def test_up_is_refused_beside_directly_started_daemons(store, daemons):
    daemons.start_all()
    assert "is in use" in store.run_cli("up", *store.get_options(3), expected_code=1).stderr
    assert store.get_status()["state"] == "ready"


@pytest.mark.parametrize("launcher", ["local", "mpi"])
def test_secret_is_in_no_command_line_or_log(start_store, launcher):
    store = start_store(3, "--launcher", launcher)
    secret_file = store.state_directory / "store.key"
    texts = [Path(f"/proc/{pid}/cmdline").read_text() for pid in find_processes(store.directory)]
    assert len(texts) > 6
    assert secret_file.read_text() not in "".join(texts) + store.read_logs()
    assert [path.stat().st_mode & 0o77 for path in (store.state_directory, secret_file)] == [0, 0]


@pytest.mark.sanitizer
def test_wrong_secret_cannot_control_or_join_a_store(store, daemons, tmp_path):
    daemons.start_all()
    copy = tmp_path / "copied-state"
    shutil.copytree(store.state_directory, copy, ignore=shutil.ignore_patterns("mnt", "*.cleanup"))
    (copy / "store.key").write_text("not the secret of this job")

    unauthenticated_rank = daemons.spawn_rank(1, "--secret-file", copy / "store.key")
    assert "secret" in wait_for_exit(unauthenticated_rank, 1).stderr
    for command in (["status"], ["stage-out", "/", tmp_path / "archive"]):
        assert "secret" in store.run_cli(*command, "--state-dir", copy, expected_code=1).stderr
    store.run_cli("down", "--state-dir", copy)
    assert [node["state"] for node in store.get_status()["nodes"]] == ["ready"] * 4


@pytest.mark.sanitizer
def test_supervisor_outlasts_silent_and_malformed_clients(start_store):
    store = start_store()
    host, port = store.get_node(0)["address"].split(":")
    clients = [socket.create_connection((host, port)) for _ in range(300)]
    for index, client in enumerate(clients[-100:]):
        client.sendall(random.Random(index).randbytes(index * 3))
    store.run_cli("down")
    assert not store.find_leftovers()


@needs_root
def test_another_user_cannot_enter_the_mount(start_store):
    mount = start_store().mounts[0]
    mount.chmod(0o777)
    (mount / "file").write_text("private")
    # The working directory is entered as root, so only the mount itself can refuse.
    result = subprocess.run(
        ["cat", "file"], cwd=mount, user="nobody", capture_output=True, text=True, timeout=30
    )
    assert (result.stdout, "Permission denied" in result.stderr) == ("", True)


@needs_root
def test_daemon_shares_no_memory_with_another_user(start_store):
    mount = start_store().mounts[0]
    socket_name = subprocess.check_output(["findmnt", "-no", "SOURCE", mount], text=True).strip()
    script = (
        "import socket, sys; client = socket.socket(socket.AF_UNIX);"
        "client.connect('\\0' + sys.argv[1].ljust(107, '\\0'));"
        "print(bool(socket.recv_fds(client, 4096, 16)[1]))"
    )
    for user, expected_output in [("root", b"True\n"), ("nobody", b"False\n")]:
        command = [sys.executable, "-c", script, socket_name]
        assert subprocess.check_output(command, user=user, cwd="/", timeout=30) == expected_output


@needs_root
def test_state_directory_of_another_user_is_refused(store, tmp_path):
    uid = pwd.getpwnam("nobody").pw_uid
    (tmp_path / "foreign").mkdir(0o700)
    os.chown(tmp_path / "foreign", uid, -1)
    for subcommand in ("up", "status", "down"):
        result = store.run_cli(subcommand, "--state-dir", tmp_path / "foreign", expected_code=1)
        assert f"belongs to uid {uid}" in result.stderr
    assert os.listdir(tmp_path / "foreign") == []


def test_control_port_closes_a_connection_without_a_handshake(start_store):
    host, port = start_store(2).get_node(0)["address"].split(":")
    with socket.create_connection((host, port), timeout=60) as client:
        assert client.makefile("rb").read().startswith(b"MAYFLY")


@needs_root
def test_log_that_another_user_has_planted_is_refused(store):
    store.log_directory.mkdir()
    log_path = store.log_directory / "node-1.log"
    log_path.touch()
    log_path.chmod(0o666)
    os.chown(log_path, 12345, -1)
    result = store.run_cli("up", *store.get_options(2), expected_code=1)
    assert "belongs to uid 12345" in result.stderr
