"""A read that fails after its first bytes, whose error the kernel replaces with their count."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os

import pytest

from support.client import Client, read_file, write_file
from support.expected_failures import require_success
from support.posix import expect_errno
from support.preload import FAST_PATH_PREFIX
from support.system import PRELOAD_PREFIX, wait_until

HEAD_SIZE = 4 << 20
TAIL_SIZE = 60 << 20
HOLDER_RANK = 1

buffers = []


def open_under_lock(head_path, tail_path):
    """Returns the descriptors of the lock and the data."""
    os.setsid()
    for path, flags in [(head_path, mmap.MAP_SHARED), (tail_path, mmap.MAP_PRIVATE)]:
        with open(path, "r+b") as file:
            buffers.append(mmap.mmap(file.fileno(), 0, flags))
    lock = os.open("lock", os.O_RDWR)
    fcntl.flock(lock, fcntl.LOCK_EX)
    # A duplicate that bypasses the library uses no shared memory, and stays on its mount.
    return lock, ctypes.CDLL("libc.so.6").dup(os.open("data", os.O_RDONLY))


def read_into_buffers(descriptor):
    """Returns the count, or the negated error."""
    try:
        return os.readv(descriptor, buffers)
    except OSError as error:
        return -error.errno


@contextlib.contextmanager
def revoke_during_read(start_store, tmp_path, command_prefix=()):
    """Yields the reader, its descriptor and the result of its read, after its unlock.

    The buffer's tail maps a file of a second store, whose pause holds the read halfway.
    """
    store, buffer_store = start_store(), start_store(2)
    head_path, tail_path = tmp_path / "head", buffer_store.mounts[0] / "tail"
    for path, data, size in [(head_path, b"", HEAD_SIZE), (tail_path, b"", TAIL_SIZE),
                             (store.mounts[0] / "lock", b"", 0),
                             (store.mounts[0] / "data", b"x", HEAD_SIZE + TAIL_SIZE)]:
        write_file(path, data)
        os.truncate(path, size)
    with Client(store.mounts[HOLDER_RANK], command_prefix) as holder:
        lock, descriptor = holder.call(open_under_lock, head_path, tail_path)
        buffer_store.pause_node(0)
        try:
            holder.start_call(read_into_buffers, descriptor)
            wait_until(lambda: read_file(head_path, size=1) == b"x")
            store.pause_node(HOLDER_RANK)
            with open(store.mounts[0] / "lock") as file:
                fcntl.flock(file, fcntl.LOCK_EX)
        finally:
            store.resume_node(HOLDER_RANK)
            buffer_store.resume_node(0)
        result = holder.finish_call()
        holder.call(fcntl.flock, lock, fcntl.LOCK_UN)
        yield holder, descriptor, result


def test_close_reports_a_read_that_a_revocation_has_cut_short(start_store, tmp_path):
    with revoke_during_read(start_store, tmp_path) as (holder, descriptor, byte_count):
        assert 0 < byte_count < HEAD_SIZE + TAIL_SIZE
        with expect_errno(errno.EIO):
            holder.call(os.close, descriptor)


@pytest.mark.parametrize("prefix", [PRELOAD_PREFIX, FAST_PATH_PREFIX], ids=["main", "read_mount"])
def test_preloaded_read_fails_and_keeps_the_file_offset(start_store, tmp_path, prefix):
    with revoke_during_read(start_store, tmp_path, prefix) as (holder, descriptor, result):
        assert result == -errno.EIO
        assert holder.call(os.read, descriptor, 1) == b"x"
        holder.call(os.close, descriptor)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the kernel returns the count")
def test_plain_read_fails(start_store, tmp_path):
    with require_success(), revoke_during_read(start_store, tmp_path) as (_, _, result):
        pass
    assert result == -errno.EIO
