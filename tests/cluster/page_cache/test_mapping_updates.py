"""Calls other than `close` that bring a mapping's size or pages up to date."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os

import pytest

from support.client import Client, read_file
from support.expected_failures import require_success
from support.posix import (KERNEL_VERSION, MIB, map_beyond_end, map_file, open_descriptor,
                           run_in_parallel)
from support.preload import FAST_PATH_PREFIX
from support.system import PRELOAD_PREFIX

pytest_plugins = ["posix_fixtures"]

MS_SYNC = 4
EXTENDED_SIZE = 2 * mmap.PAGESIZE


def open_mapping(is_writable=True):
    """Returns the descriptor and the address."""
    descriptor = os.open("file", os.O_RDWR if is_writable else os.O_RDONLY)
    protection = mmap.PROT_READ | mmap.PROT_WRITE * is_writable
    return descriptor, map_beyond_end(descriptor, MIB, protection)


def load_bytes(address, length):
    return ctypes.string_at(address, length)


def store_and_sync(address, offset, data):
    ctypes.memmove(address + offset, data, len(data))
    assert ctypes.CDLL(None).msync(ctypes.c_void_p(address), ctypes.c_size_t(MIB), MS_SYNC) == 0


def write_and_sync(descriptor):
    os.pwrite(descriptor, b"\0", EXTENDED_SIZE - 1)
    os.fsync(descriptor)


def write_and_shorten(descriptor):
    os.pwrite(descriptor, b"\0", 2 * EXTENDED_SIZE)
    os.ftruncate(descriptor, EXTENDED_SIZE)


@pytest.mark.parametrize("flags, extend_file", [
    (None, lambda path: os.truncate(path, EXTENDED_SIZE)),
    (os.O_WRONLY, lambda descriptor: os.ftruncate(descriptor, EXTENDED_SIZE)),
    (os.O_RDWR, lambda descriptor: os.posix_fallocate(descriptor, 0, EXTENDED_SIZE)),
    (os.O_RDWR, write_and_sync),
    (os.O_WRONLY, write_and_shorten),
    (os.O_WRONLY | os.O_DSYNC, lambda descriptor: os.pwrite(descriptor, b"\0", EXTENDED_SIZE - 1)),
], ids=["truncate", "ftruncate", "fallocate", "fsync", "shortened", "synchronous"])
def test_stores_into_another_nodes_extension_are_written(directories, paths, flags, extend_file):
    paths[0].write_bytes(b"header")
    with Client(directories[1]) as mapper, contextlib.ExitStack() as stack:
        target = stack.enter_context(open_descriptor(paths[0], flags)) if flags else paths[0]
        _, address = mapper.call(open_mapping)
        assert mapper.call(load_bytes, address, 6) == b"header"
        extend_file(target)
        for offset in (200, mmap.PAGESIZE):
            mapper.call(store_and_sync, address, offset, b"data")
            assert read_file(paths[2], offset, 4) == b"data"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a write updates no other mount")
def test_store_into_another_nodes_unsynced_extension_is_written(directories, paths, write_unclosed):
    paths[0].write_bytes(b"header")
    with Client(directories[1]) as mapper:
        _, address = mapper.call(open_mapping)
        write_unclosed(paths[0], bytes(1000), "ab")
        mapper.call(store_and_sync, address, 200, b"data")
        assert read_file(paths[2], 200, 4) == b"data"


def store_and_try_sync(address, offset, data):
    """Returns the errno of `msync`, or 0."""
    libc = ctypes.CDLL(None, use_errno=True)
    ctypes.memmove(address + offset, data, len(data))
    result = libc.msync(ctypes.c_void_p(address), ctypes.c_size_t(MIB), MS_SYNC)
    return ctypes.get_errno() if result else 0


@pytest.mark.xfail(KERNEL_VERSION >= (6, 17), strict=True, raises=AssertionError,
                   reason="the writeback zeroes the page beyond the kernel's size")
def test_msync_fails_for_a_store_into_an_unsynced_extension(directories, paths, write_unclosed):
    paths[0].write_bytes(b"header")
    with Client(directories[1]) as mapper:
        _, address = mapper.call(open_mapping)
        write_unclosed(paths[0], bytes(1000), "ab")
        assert mapper.call(store_and_try_sync, address, 200, b"data") == errno.EIO


def store_and_try_release(descriptor, address, call):
    """Returns the errno of the close of a duplicate or of an unlock, or 0."""
    ctypes.memmove(address + 200, b"data", 4)
    try:
        if call == "close":
            os.close(os.dup(descriptor))
        else:
            fcntl.flock(descriptor, fcntl.LOCK_UN)
    except OSError as error:
        return error.errno
    return 0


@pytest.mark.xfail(KERNEL_VERSION >= (6, 17), strict=True, raises=AssertionError,
                   reason="the writeback zeroes the page beyond the kernel's size")
@pytest.mark.parametrize("call", ["close", "unlock"])
def test_release_fails_for_a_store_into_an_unsynced_extension(directories, paths, write_unclosed,
                                                              call):
    paths[0].write_bytes(b"header")
    with Client(directories[1]) as mapper:
        descriptor, address = mapper.call(open_mapping)
        mapper.call(fcntl.flock, descriptor, fcntl.LOCK_EX)
        write_unclosed(paths[0], bytes(1000), "ab")
        assert mapper.call(store_and_try_release, descriptor, address, call) == errno.EIO


@pytest.mark.parametrize("is_loaded_first", [False, True])
def test_msync_of_a_header_keeps_an_unsynced_append(directories, paths, write_unclosed,
                                                    is_loaded_first):
    paths[0].write_bytes(b"header")
    with Client(directories[1]) as mapper:
        descriptor, address = mapper.call(open_mapping)
        if is_loaded_first:
            assert mapper.call(load_bytes, address, 6) == b"header"
        write_unclosed(paths[0], b" record", "ab")
        assert mapper.call(store_and_try_sync, address, 0, b"HEADER") == 0
        assert mapper.call(read_bytes, descriptor, 100, 0) == b"HEADER record"
    assert paths[2].read_bytes() == b"HEADER record"


def is_page_accessible(address):
    """Unlike a load, a system call gives an error instead of SIGBUS."""
    with open("/proc/self/mem", "rb", buffering=0) as memory, contextlib.suppress(OSError):
        return bool(os.pread(memory.fileno(), 1, address))
    return False


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the page fault sends no request")
def test_page_beyond_the_old_size_follows_an_unsynced_extension(directories, paths, write_unclosed):
    paths[0].write_bytes(bytes(mmap.PAGESIZE))
    with Client(directories[1]) as mapper:
        _, address = mapper.call(open_mapping)
        with require_success():
            assert mapper.call(is_page_accessible, address)
        write_unclosed(paths[0], b"new", "ab")
        assert mapper.call(is_page_accessible, address + mmap.PAGESIZE)


@pytest.mark.sanitizer
def test_concurrent_resizes_and_syncs_of_mapped_files_finish(paths):
    """Each of these calls holds its node's inode lock while it waits for the other nodes."""
    def extend_file(rank):
        with open_descriptor(paths[rank % 3], os.O_RDWR) as descriptor:
            with mmap.mmap(descriptor, 6) as mapping:
                for index in range(1, 20):
                    mapping[rank] = index
                    os.posix_fallocate(descriptor, 0, 1000 * index + rank)
                    os.pwrite(descriptor, b"x", 1000 * index + 500 + rank)
                    os.fsync(descriptor)

    paths[0].write_bytes(bytes(6))
    run_in_parallel(extend_file, range(6))
    contents = paths[0].read_bytes()
    assert (contents[:6], contents.count(b"x")) == (bytes([19] * 6), 19 * 6)


on_both_mounts = pytest.mark.parametrize("prefix", [PRELOAD_PREFIX, FAST_PATH_PREFIX],
                                         ids=["main_mount", "read_mount"])


def read_bytes(descriptor, length, offset):
    return os.pread(descriptor, length, offset)


@pytest.mark.parametrize("offset", [0, EXTENDED_SIZE], ids=["overwrite", "extension"])
@on_both_mounts
def test_preloaded_read_updates_a_mapping(directories, paths, offset, prefix):
    paths[0].write_bytes(b"old")
    with Client(directories[1], prefix) as reader:
        descriptor, address = reader.call(open_mapping, is_writable=False)
        with open_descriptor(paths[0], os.O_WRONLY) as writer:
            assert reader.call(load_bytes, address, 3) == b"old"
            os.pwrite(writer, b"new", offset)
            assert reader.call(read_bytes, descriptor, 3, offset) == b"new"
            assert reader.call(load_bytes, address + offset, 3) == b"new"


@pytest.mark.parametrize("prefix", [(), PRELOAD_PREFIX], ids=["fuse", "preload"])
@pytest.mark.parametrize("old_size", [6, EXTENDED_SIZE], ids=["header", "own_truncate"])
def test_read_below_the_old_size_updates_the_size(directories, paths, prefix, old_size):
    paths[0].write_bytes(b"header".ljust(old_size))
    with Client(directories[1], prefix) as reader, open_descriptor(paths[0], os.O_WRONLY) as writer:
        descriptor, address = reader.call(open_mapping)
        if old_size > 6:
            reader.call(os.ftruncate, descriptor, 6)
        os.pwrite(writer, b"new", mmap.PAGESIZE)
        assert reader.call(read_bytes, descriptor, 6, 0) == b"header"
        assert reader.call(load_bytes, address + mmap.PAGESIZE, 3) == b"new"


def restore_mapped_bytes(remote_path):
    with map_file("file") as mapping, open_descriptor(remote_path, os.O_WRONLY) as writer:
        mapping.resize(EXTENDED_SIZE)
        assert mapping[:3] == b"old"
        os.write(writer, b"new")
        with open_descriptor("source", os.O_RDONLY) as source:
            assert os.preadv(source, [mapping], 0) == 3
        mapping.flush()


@on_both_mounts
def test_preloaded_read_into_an_outdated_page_is_stored(directories, paths, prefix):
    for name in ("file", "source"):
        (directories[0] / name).write_bytes(b"old")
    with Client(directories[1], prefix) as client:
        client.call(restore_mapped_bytes, paths[0])
    assert read_file(paths[2], 0, 3) == b"old"
