"""Mappings that several nodes change while they hold shared `flock` locks."""

import contextlib
import errno
import fcntl
import mmap
import os

import pytest

from support.posix import map_file, open_descriptor, run_in_parallel

pytest_plugins = ["posix_fixtures"]
pytestmark = pytest.mark.sanitizer


@contextlib.contextmanager
def map_under_shared_locks(paths):
    """Yields the descriptors and the mappings of two nodes, for a file of two zero bytes."""
    paths[0].write_bytes(bytes(2))
    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(path, os.O_RDWR)) for path in paths[:2]]
        for descriptor in descriptors:
            fcntl.flock(descriptor, fcntl.LOCK_SH)
        yield descriptors, [stack.enter_context(mmap.mmap(number, 0)) for number in descriptors]


def get_fsync_error(descriptor):
    try:
        os.fsync(descriptor)
    except OSError as error:
        return error.errno
    return 0


@pytest.mark.parametrize("run_calls", [map, run_in_parallel], ids=["sequential", "concurrent"])
def test_one_of_two_conflicting_increments_fails(paths, run_calls):
    for index in range(20):
        counter_paths = [path.with_name(str(index)) for path in paths]
        with map_under_shared_locks(counter_paths) as (descriptors, mappings):
            for mapping, value in [(mapping, mapping[0]) for mapping in mappings]:
                mapping[0] = value + 1
            assert sorted(run_calls(get_fsync_error, descriptors)) == [0, errno.EIO]
        assert counter_paths[2].read_bytes() == b"\1\0"


def test_increments_between_syncs_are_all_counted(paths):
    with map_under_shared_locks(paths) as (descriptors, mappings):
        for _ in range(10):
            for descriptor, mapping in zip(descriptors, mappings):
                mapping[0] += 1
                os.fsync(descriptor)
    assert paths[2].read_bytes() == bytes([20, 0])


def test_store_after_another_nodes_sync_replaces_the_synced_value(paths):
    """As in local shared memory, an increment is lost if its load precedes the other store."""
    with map_under_shared_locks(paths) as (descriptors, mappings):
        values = [mapping[0] for mapping in mappings]
        mappings[0][0] = values[0] + 1
        os.fsync(descriptors[0])
        assert mappings[1][0] == 1
        mappings[1][0] = values[1] + 2
        os.fsync(descriptors[1])
        assert mappings[0][0] == 2
    assert paths[2].read_bytes() == b"\2\0"


def test_disjoint_stores_are_merged(paths):
    with map_under_shared_locks(paths) as (descriptors, mappings):
        for _ in range(20):
            for rank, mapping in enumerate(mappings):
                mapping[rank] += 1
            run_in_parallel(os.fsync, descriptors)
    assert paths[2].read_bytes() == bytes([20, 20])


def test_store_after_the_unlock_overwrites_another_nodes_store(paths):
    with map_under_shared_locks(paths) as (descriptors, mappings):
        fcntl.flock(descriptors[1], fcntl.LOCK_UN)
        assert mappings[1][0] == 0
        for value, mapping in zip(b"ab", mappings):
            mapping[0] = value
            mapping.flush()
    assert paths[2].read_bytes() == b"b\0"


def test_lock_of_a_reader_refuses_no_store(paths):
    paths[0].write_bytes(bytes(3))
    with open_descriptor(paths[1], os.O_RDONLY) as reader:
        fcntl.flock(reader, fcntl.LOCK_SH)
        with map_file(paths[0]) as first, map_file(paths[1]) as second:
            first[:2] = second[1:] = b"xx"
            first.flush()
            second.flush()
    assert paths[2].read_bytes() == b"xxx"
