"""After any sync, calls that make no request see the changes on every node."""

import contextlib
import fcntl
import mmap
import os

import pytest

from support.posix import map_file, open_descriptor, run_in_parallel, send_contents

pytest_plugins = ["posix_fixtures"]
pytestmark = pytest.mark.sanitizer


@contextlib.contextmanager
def open_writer(path, sync_call):
    """Yields a function that writes bytes at an offset, and acknowledges them with `sync_call`."""
    def write_and_sync(data, offset=0):
        if sync_call.endswith("unlock"):
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        if sync_call in ("msync", "mapped_unlock"):
            mapping[offset:offset + len(data)] = data
        else:
            os.pwrite(descriptor, data, offset)
        if sync_call == "fsync":
            os.fsync(descriptor)
        elif sync_call == "msync":
            mapping.flush()
        elif sync_call.endswith("unlock"):
            fcntl.flock(descriptor, fcntl.LOCK_UN)

    flags = os.O_RDWR | (os.O_DSYNC if sync_call == "synchronous_write" else 0)
    with open_descriptor(path, flags) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        yield write_and_sync


all_sync_calls = pytest.mark.parametrize(
    "sync_call", ["fsync", "msync", "unlock", "mapped_unlock", "synchronous_write"])


@all_sync_calls
@pytest.mark.parametrize("access", [mmap.ACCESS_READ, mmap.ACCESS_WRITE], ids=["read", "write"])
def test_mapping_sees_another_nodes_sync(paths, access, sync_call):
    paths[0].write_bytes(b"old")
    with map_file(paths[0], access) as mapping, open_writer(paths[1], sync_call) as write_and_sync:
        for contents in (b"one", b"two", b"end"):
            assert mapping[:] != contents
            write_and_sync(contents)
            assert mapping[:] == contents


def test_sendfile_sees_another_nodes_fsync(paths):
    paths[0].write_bytes(b"old")
    with open_descriptor(paths[0], os.O_RDWR) as reader:
        with open_writer(paths[1], "fsync") as write_and_sync:
            for contents in (b"one", b"two", b"longer"):
                write_and_sync(contents)
                assert send_contents(reader) == contents


@all_sync_calls
def test_store_of_the_value_before_another_nodes_sync_is_written(paths, sync_call):
    paths[0].write_bytes(b"a")
    with map_file(paths[0]) as mapping, open_writer(paths[1], sync_call) as write_and_sync:
        assert mapping[:] == b"a"
        write_and_sync(b"b")
        mapping[:] = b"a"
        mapping.flush()
    assert paths[2].read_bytes() == b"a"


def test_page_from_a_write_follows_a_sync_after_one_that_found_no_page(paths):
    """In the cached mode, the `write` of a whole page caches it without a READ."""
    paths[0].write_bytes(bytes(mmap.PAGESIZE))
    with open_descriptor(paths[0], os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        with open_writer(paths[1], "fsync") as write_and_sync:
            write_and_sync(b"one")
            os.pwrite(descriptor, b"x" * mmap.PAGESIZE, 0)
            write_and_sync(b"two")
            assert mapping[:4] == b"twox"


@pytest.mark.parametrize("size", [0, 2])
def test_mapping_and_sendfile_see_another_nodes_truncate(paths, size):
    paths[0].write_bytes(b"data")
    with open_descriptor(paths[0], os.O_RDWR) as reader, mmap.mmap(reader, 0) as mapping:
        assert mapping[:] == b"data"
        os.truncate(paths[1], size)
        assert send_contents(reader) == b"data"[:size]
        os.truncate(paths[1], 4)
        assert mapping[:] == b"data"[:size].ljust(4, b"\0")


def test_slabs_in_one_page_are_visible_after_concurrent_syncs(paths):
    def store_value(rank):
        mappings[rank][rank] = value
        mappings[rank].flush()

    paths[0].write_bytes(bytes(3))
    with contextlib.ExitStack() as stack:
        mappings = [stack.enter_context(map_file(path)) for path in paths]
        for value in range(1, 20):
            run_in_parallel(store_value, range(3))
            assert [mapping[:] for mapping in mappings] == [bytes([value] * 3)] * 3
