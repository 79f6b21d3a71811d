"""After a `close`, calls that make no request see the changes on every node."""

import fcntl
import mmap
import os
import struct

import pytest

from support.client import write_file
from support.posix import map_file, open_descriptor, run_in_parallel, send_contents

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
