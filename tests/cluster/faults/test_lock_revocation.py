"""What a pause does to locks and temporary files, through the mount and the preload library."""

import contextlib
import errno
import fcntl
import os
import time

import pytest

from support.client import Client, read_file, write_file
from support.posix import expect_errno
from support.system import PRELOAD_PREFIX

pytestmark = pytest.mark.parametrize("prefix", [(), PRELOAD_PREFIX], ids=["mount", "preload"])

PAUSED_RANK = 1
GRACE_PERIOD_SECONDS = 8


@contextlib.contextmanager
def pause_node(store):
    store.pause_node(PAUSED_RANK)
    try:
        yield
    finally:
        store.resume_node(PAUSED_RANK)


def take_lock(name, operation):
    read_file(name)  # The node then grants a shared lock itself.
    descriptor = os.open(name, os.O_RDONLY)
    fcntl.flock(descriptor, operation)
    return descriptor


def create_temporary_file(data):
    descriptor = os.open("temporary", os.O_RDWR | os.O_CREAT)
    os.unlink("temporary")
    os.write(descriptor, data)
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    return descriptor


def test_long_pause_without_a_conflict_fails_nothing(start_store, prefix):
    store = start_store()
    data = os.urandom(5_000_000)
    operations = {"shared": fcntl.LOCK_SH, "exclusive": fcntl.LOCK_EX}
    with Client(store.mounts[PAUSED_RANK], prefix) as holder:
        locks = []
        for name, operation in operations.items():
            write_file(store.mounts[0] / name, b"data")
            locks.append(holder.call(take_lock, name, operation))
        temporary = holder.call(create_temporary_file, data)
        with pause_node(store):
            os.chmod(store.mounts[0] / "shared", 0o600)  # Waits for the eviction.
            time.sleep(GRACE_PERIOD_SECONDS + 2)
        assert [holder.call(os.read, lock, 4) for lock in locks] == [b"data", b"data"]
        assert holder.call(os.pread, temporary, len(data), 0) == data
        holder.call(write_file, "result", b"result")
        for name in operations:
            with expect_errno(errno.EAGAIN), open(store.mounts[0] / name) as file:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


@pytest.mark.parametrize("operation", [fcntl.LOCK_SH, fcntl.LOCK_EX], ids=["shared", "exclusive"])
def test_revocation_fences_only_the_session_until_it_closes(start_store, prefix, operation):
    store = start_store()
    for name in ["lock", "counter"]:
        write_file(store.mounts[0] / name, b"0")
    with Client(store.mounts[PAUSED_RANK], prefix) as holder:
        holder.call(os.setsid)
        lock = holder.call(take_lock, "lock", operation)
        counter = holder.call(os.open, "counter", os.O_WRONLY)
        with pause_node(store), open(store.mounts[0] / "lock") as file:
            holder.start_call(os.write, counter, b"stale")
            fcntl.flock(file, fcntl.LOCK_EX)
            write_file(store.mounts[0] / "counter", b"1")
        with expect_errno(errno.EIO):
            holder.finish_call()
        for call in [(write_file, "counter", b"stale"), (os.rename, "lock", "counter")]:
            with expect_errno(errno.EIO):
                holder.call(*call)
        assert "Input/output error" in holder.run_shell("(echo stale > counter) 2>&1 || true")
        assert read_file(store.mounts[PAUSED_RANK] / "counter") == b"1"
        write_file(store.mounts[PAUSED_RANK] / "other", b"another session")
        holder.call(os.close, lock)
        holder.call(write_file, "counter", b"2")
        assert read_file(store.mounts[0] / "counter") == b"2"
