"""A read that fails after its first bytes, whose error the kernel replaces with their count."""

import errno
import fcntl
import mmap
import os

from support.client import Client, read_file, write_file
from support.posix import expect_errno
from support.system import wait_until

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
    return lock, os.open("data", os.O_RDONLY)


def read_into_buffers(descriptor):
    return os.preadv(descriptor, buffers, 0)


def test_close_reports_a_read_that_a_revocation_has_cut_short(start_store, tmp_path):
    """The buffer's tail maps a file of a second store, whose pause holds the read halfway."""
    store, buffer_store = start_store(), start_store(2)
    head_path, tail_path = tmp_path / "head", buffer_store.mounts[0] / "tail"
    for path, data, size in [(head_path, b"", HEAD_SIZE), (tail_path, b"", TAIL_SIZE),
                             (store.mounts[0] / "lock", b"", 0),
                             (store.mounts[0] / "data", b"x", HEAD_SIZE + TAIL_SIZE)]:
        write_file(path, data)
        os.truncate(path, size)
    with Client(store.mounts[HOLDER_RANK]) as holder:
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
        assert 0 < holder.finish_call() < HEAD_SIZE + TAIL_SIZE
        holder.call(fcntl.flock, lock, fcntl.LOCK_UN)
        with expect_errno(errno.EIO):
            holder.call(os.close, descriptor)
