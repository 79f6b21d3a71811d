"""After a `close`, calls that make no request see the changes on every node."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import struct

import pytest

from support.client import Client, write_file
from support.posix import map_file, open_descriptor, run_in_parallel, send_contents
from support.system import wait_until

pytest_plugins = ["posix_fixtures"]
pytestmark = pytest.mark.sanitizer


def test_sendfile_sees_another_nodes_close(paths):
    paths[0].write_bytes(b"old")
    with open_descriptor(paths[0], os.O_RDWR) as reader, mmap.mmap(reader, 0) as mapping:
        assert mapping[:] == b"old"
        write_file(paths[1], b"new", "r+b")
        assert send_contents(reader) == b"new"


def test_lock_from_the_end_uses_the_current_size(paths):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as locker:
        write_file(paths[1], b"data", "ab")
        fcntl.lockf(locker, fcntl.LOCK_EX, 0, 0, os.SEEK_END)
        with open_descriptor(paths[1], os.O_WRONLY) as observer:
            query = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
            assert struct.unpack("hhqqi4x", fcntl.fcntl(observer, fcntl.F_GETLK, query))[2] == 4


def append_records(path, count):
    """After the first close, the other nodes that only write the file get no call."""
    for _ in range(count):
        write_file(path, b"data", "ab")


def find_lock(descriptor, whence=os.SEEK_SET):
    """Returns the start and the length of a conflicting lock, or None."""
    query = struct.pack("hhqqi4x", fcntl.F_WRLCK, whence, 0, 0, 0)
    lock = struct.unpack("hhqqi4x", fcntl.fcntl(descriptor, fcntl.F_GETLK, query))
    return None if lock[0] == fcntl.F_UNLCK else lock[2:4]


@pytest.mark.parametrize("start, length, expected", [
    (0, 0, (12, 0)), (2, 3, (14, 3)), (-3, 2, (9, 2)), (1, -2, (11, 2))])
def test_lock_from_the_end_follows_each_close(paths, start, length, expected):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as locker:
        append_records(paths[1], 3)
        fcntl.lockf(locker, fcntl.LOCK_EX, length, start, os.SEEK_END)
        with open_descriptor(paths[1], os.O_WRONLY) as observer:
            assert find_lock(observer) == expected


def test_query_from_the_end_follows_each_close_and_other_locks_stay(paths):
    with (open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as first,
          open_descriptor(paths[2], os.O_WRONLY) as second):
        append_records(paths[1], 3)
        fcntl.lockf(first, fcntl.LOCK_EX, 8, 4)
        assert find_lock(second, os.SEEK_END) is None
        assert find_lock(second) == (4, 8)


@pytest.mark.parametrize("access_mode", [os.O_RDONLY, os.O_RDWR])
def test_new_reader_on_a_writing_node_follows_each_close(paths, access_mode):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT):
        append_records(paths[1], 3)
        with open_descriptor(paths[0], access_mode) as reader:
            for count in (3, 4, 5):
                assert send_contents(reader) == b"data" * count
                append_records(paths[1], 1)


@pytest.mark.parametrize("access", [mmap.ACCESS_READ, mmap.ACCESS_WRITE], ids=["read", "write"])
def test_mapping_sees_another_nodes_close_after_an_fsync(paths, access):
    paths[0].write_bytes(b"0")
    with map_file(paths[0], access) as mapping:
        for contents in (b"1", b"2", b"3"):
            with open_descriptor(paths[1], os.O_RDWR) as writer:
                os.pwrite(writer, contents, 0)
                os.fsync(writer)
            assert mapping[:] == contents


def test_store_of_the_value_before_another_nodes_close_is_written(paths):
    paths[0].write_bytes(b"a")
    with map_file(paths[0]) as mapping:
        assert mapping[:] == b"a"
        write_file(paths[1], b"b", "r+b")
        mapping[:] = b"a"
        mapping.flush()
    assert paths[2].read_bytes() == b"a"


def test_unsynced_stores_survive_another_nodes_close(paths):
    paths[0].write_bytes(b"......")
    with map_file(paths[0]) as mapping:
        mapping[0], mapping[5] = b"[]"
        with open_descriptor(paths[1], os.O_WRONLY) as writer:
            os.pwrite(writer, b"ok", 2)
    assert paths[2].read_bytes() == b"[.ok.]"


def test_concurrent_extensions_and_fsyncs_of_all_nodes_finish(paths):
    """Each `fsync` holds its node's inode lock, which the other nodes' closes need."""
    def append_records(rank):
        for index in range(30):
            with open_descriptor(paths[rank], os.O_RDWR) as descriptor:
                os.pwrite(descriptor, b"x", 3 * index + rank)
                os.fsync(descriptor)

    paths[0].touch()
    run_in_parallel(append_records, range(3))
    assert paths[0].read_bytes() == b"x" * 90


def test_mapping_sees_a_close_in_a_store_of_two_nodes(start_store):
    local_path, remote_path = (mount / "file" for mount in start_store(2).mounts)
    local_path.write_bytes(b"0")
    with map_file(local_path, mmap.ACCESS_READ) as mapping:
        for contents in (b"1", b"2", b"3"):
            write_file(remote_path, contents, "r+b")
            assert mapping[:] == contents


@pytest.mark.parametrize("access", [mmap.ACCESS_READ, mmap.ACCESS_WRITE], ids=["read", "write"])
@pytest.mark.parametrize("flags, earlier_close_count", [(os.O_RDWR, 0), (os.O_WRONLY, 3)])
def test_mapping_sees_a_close_of_a_file_that_three_nodes_write(paths, access, flags,
                                                               earlier_close_count):
    """Node 1 defers its flushes. Its earlier closes have found no reader."""
    def overwrite_file(contents):
        with open_descriptor(paths[1], flags) as writer:
            os.write(writer, contents)

    paths[0].write_bytes(b"old")
    with contextlib.ExitStack() as stack:
        for path in paths:
            stack.enter_context(open_descriptor(path, os.O_WRONLY))
        for _ in range(earlier_close_count):
            overwrite_file(b"old")
        mapping = stack.enter_context(map_file(paths[0], access))
        for contents in (b"one", b"two", b"end"):
            assert mapping[:] != contents
            overwrite_file(contents)
            assert mapping[:] == contents


def store_in_forked_child():
    read_end, write_end = os.pipe()
    with map_file("file") as mapping:
        if os.fork() == 0:
            os.read(read_end, 1)
            mapping[:] = b"new"
            mapping.close()
            os._exit(0)
    os.write(write_end, b"x")
    os.wait()


def write_and_sync():
    descriptor = os.open("file", os.O_WRONLY)
    os.write(descriptor, b"new")
    os.fsync(descriptor)


@pytest.mark.parametrize("change_file", [store_in_forked_child, write_and_sync])
def test_mapping_sees_the_changes_of_a_child_or_a_killed_process(directories, paths, change_file):
    paths[0].write_bytes(b"old")
    with map_file(paths[0]) as mapping:
        with Client(directories[1]) as writer:
            assert mapping[:] == b"old"
            writer.call(change_file)
        assert mapping[:] == b"new"


def test_mapping_sees_stores_between_a_close_and_munmap(paths):
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    paths[0].write_bytes(b"old")
    with map_file(paths[0]) as mapping:
        with open_descriptor(paths[1], os.O_RDWR) as writer:
            address = libc.mmap(None, ctypes.c_size_t(3), mmap.PROT_READ | mmap.PROT_WRITE,
                                mmap.MAP_SHARED, writer, None)
        assert mapping[:] == b"old"
        ctypes.memmove(address, b"new", 3)
        assert libc.munmap(ctypes.c_void_p(address), ctypes.c_size_t(3)) == 0
        wait_until(lambda: mapping[:] == b"new")
