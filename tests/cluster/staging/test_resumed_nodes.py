"""A node that is paused just before a system call that changes a directory of the archive."""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from support.store import wait_for_exit
from support.system import wait_until

PAUSED_PATHS = {"open": "/paused/.mayfly-", "symlink": "/paused/.mayfly-",
                "chmod": "/archive/paused", "utimensat": "/archive/paused"}
LEASE_SECONDS = 2


def start_pausing_store(start_store, tmp_path, node_count, call, **environment):
    """Returns a store with the read-only directory "paused", whose stage-out makes `call`."""
    library = tmp_path / "pausing_archive.so"
    source = Path(__file__).with_name("pausing_archive.c")
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", library, source], check=True)
    store = start_store(node_count, environment=environment | {
        "LD_PRELOAD": str(library), "PID_FILE": str(tmp_path / "pid"), "PAUSED_CALL": call,
        "PAUSED_PATH": PAUSED_PATHS[call]})
    directory = store.mounts[0] / "paused"
    directory.mkdir()
    if call == "symlink":
        (directory / "volume").symlink_to("result")
    else:
        (directory / "volume").write_bytes(b"result")
    directory.chmod(0o555)
    return store


def get_mode_and_mtime(path):
    status = path.stat()
    return status.st_mode, status.st_mtime_ns


@pytest.mark.parametrize("node_count, call", [
    (3, "open"), (3, "symlink"), (3, "chmod"), (3, "utimensat"), (2, "open"), (2, "chmod")])
def test_resumed_node_does_not_change_a_directory(start_store, tmp_path, node_count, call):
    store = start_pausing_store(start_store, tmp_path, node_count, call)
    directory, pid_file = tmp_path / "archive/paused", tmp_path / "pid"
    store.run_cli("stage-out", "/", directory.parent)
    # A later user's changes must stay as well.
    directory.chmod(0o750)
    os.utime(directory, (1, 1))
    expected = get_mode_and_mtime(directory)
    os.kill(int(pid_file.read_text()), signal.SIGCONT)
    wait_until(lambda: not pid_file.read_text())
    store.wait_until_protected(node_count)
    assert get_mode_and_mtime(directory) == expected
    assert os.listdir(directory) == ["volume"]


def test_call_in_flight_does_not_change_a_directory(start_store, tmp_path, request):
    store = start_pausing_store(start_store, tmp_path, 3, "open", PAUSES_IN_KERNEL="1")
    directory, pid_file = tmp_path / "archive/paused", tmp_path / "pid"
    store.run_cli("stage-out", "/", directory.parent)
    directory.chmod(0o750)
    expected = get_mode_and_mtime(directory)
    os.kill(int(pid_file.read_text()), signal.SIGCONT)
    wait_until(lambda: not pid_file.read_text())
    request.applymarker(pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="the archive cannot refuse a call in flight"))
    assert get_mode_and_mtime(directory) == expected


@pytest.mark.parametrize("node_count", [2, 3])
def test_stage_out_continues_after_a_suspension_of_all_nodes(start_store, tmp_path, node_count):
    store = start_pausing_store(start_store, tmp_path, node_count, "open")
    directory, pid_file = tmp_path / "archive/paused", tmp_path / "pid"
    expected = get_mode_and_mtime(store.mounts[0] / "paused")
    pids = [node["pid"] for node in store.get_status()["nodes"]]
    stage_out = store.spawn_cli("stage-out", "/", directory.parent)
    wait_until(lambda: pid_file.exists() and pid_file.read_text())
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(LEASE_SECONDS + 0.5)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    wait_for_exit(stage_out)
    assert (directory / "volume").read_bytes() == b"result"
    assert get_mode_and_mtime(directory) == expected
