"""A node that only writes a file gets no call when another node's close extends it."""

import os
import pwd
import tempfile
from pathlib import Path

import pytest

from support.client import write_file
from support.posix import open_descriptor
from support.store import Store
from support.unprivileged import copy_programs, get_unprivileged_prefix

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="Yama hides calls from other users")

# Prints the errors of a lock from the end by a process that /proc hides, and the lock's start.
HIDDEN_LOCK_PROGRAM = """
import ctypes, errno, fcntl, os, struct
PR_SET_DUMPABLE = 4
local, remote = (mount + "/log" for mount in os.environ["MAYFLY_MOUNTS"].split(":")[:2])
locker = os.open(local, os.O_WRONLY | os.O_CREAT)
for _ in range(3):
    with open(remote, "ab") as log:
        log.write(b"data")
libc = ctypes.CDLL(None, use_errno=True)
libc.prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)
def make_lock(whence):
    return struct.pack("hhqqi4x", fcntl.F_WRLCK, whence, 0, 0, 0)
while libc.fcntl(locker, fcntl.F_SETLK, ctypes.create_string_buffer(make_lock(os.SEEK_END))) != 0:
    print(errno.errorcode[ctypes.get_errno()], end=" ")
conflict = fcntl.fcntl(os.open(remote, os.O_WRONLY), fcntl.F_GETLK, make_lock(os.SEEK_SET))
print(struct.unpack("hhqqi4x", conflict)[2])
"""


def count_write_calls(process_id):
    with open(f"/proc/{process_id}/io") as counters:
        return int(dict(line.split(": ") for line in counters)["syscw"])


@pytest.mark.parametrize("access_mode, is_called", [
    (os.O_WRONLY, False), (os.O_RDWR, True),
    pytest.param(os.O_RDWR, False, marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="each kernel that can read needs the size")),
])
def test_closes_call_only_the_nodes_that_can_read(start_store, access_mode, is_called):
    store, close_count = start_store(), 200
    daemon_id = store.get_node(0)["pid"]
    with open_descriptor(store.mounts[0] / "log", access_mode | os.O_CREAT) as writer:
        previous_count = count_write_calls(daemon_id)  # A call notifies the kernel with `writev`.
        for _ in range(close_count):
            write_file(store.mounts[1] / "log", b"data", "ab")
        call_count = count_write_calls(daemon_id) - previous_count
        assert call_count >= close_count if is_called else call_count < close_count / 2
        assert os.fstat(writer).st_size == 4 * close_count


@pytest.fixture
def hidden_lock_output(tmp_path, monkeypatch):
    user = pwd.getpwnam("nobody")
    with tempfile.TemporaryDirectory() as directory:
        copy_programs(Path(directory), "mayfly", monkeypatch)
        with Store(Path(directory) / "store") as store:
            for path in [directory, store.directory]:
                os.chown(path, user.pw_uid, user.pw_gid)
            result = store.run_job(
                3, "--no-preload", "--", "/usr/bin/python3", "-c", HIDDEN_LOCK_PROGRAM,
                command_prefix=get_unprivileged_prefix(user, tmp_path))
    return result.stdout.strip()


def test_hidden_lock_from_the_end_is_right_when_it_is_repeated(hidden_lock_output):
    # Under Yama the mount keeps the kernel's size current.
    assert hidden_lock_output in ("ENOLCK 12", "12")


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="the kernel's size is outdated, except under Yama")
def test_hidden_lock_from_the_end_needs_no_repetition(hidden_lock_output):
    assert hidden_lock_output == "12"
