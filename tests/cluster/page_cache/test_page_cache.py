"""Sequences of calls in which the kernel's pages or size differ from the store's."""

import ctypes
import errno
import fcntl
import mmap
import os
import shutil
import struct
import subprocess

import pytest

from support.client import Client, read_file, write_file
from support.posix import (KEEP_SIZE, KERNEL_VERSION, MIB, PUNCH_HOLE, allocate_range,
                           expect_errno, map_file, open_descriptor, send_contents,
                           transfer_asynchronously, transfer_with_io_uring)
from support.system import PRELOAD_PREFIX

pytest_plugins = ["posix_fixtures"]
pytestmark = pytest.mark.sanitizer


def test_writeback_keeps_the_bytes_beyond_the_kernels_size(paths, write_unclosed):
    """The kernel zeroes them in its page at a writeback, as with slabs of a `numpy.memmap`."""
    paths[0].write_bytes(b"h" * 100)
    with map_file(paths[0]) as header:
        write_unclosed(paths[1], b"r" * 100, "ab")
        for value in b"12":
            header[0] = value
            header.flush()
            assert paths[0].read_bytes().count(b"r") == 100
    assert paths[2].read_bytes() == b"2" + b"h" * 99 + b"r" * 100


def test_write_beyond_the_kernels_size_keeps_the_bytes_before_it(paths, write_unclosed):
    paths[0].write_bytes(b"h" * 100)
    with open_descriptor(paths[0], os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as header:
        write_unclosed(paths[1], b"r" * 100, "ab")
        assert header[0] == ord("h")
        os.pwrite(descriptor, b"w" * 100, 200)
        header[0] = ord("m")
        header.flush()
    assert paths[2].read_bytes() == b"m" + b"h" * 99 + b"r" * 100 + b"w" * 100


def test_zeros_can_be_stored_once_a_write_has_raised_the_kernels_size(paths, write_unclosed):
    paths[0].write_bytes(b"h" * 4000)
    with open_descriptor(paths[0], os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        os.ftruncate(descriptor, 96)
        write_unclosed(paths[1], b"r" * 8, "ab")
        assert mapping[0] == ord("h")
        os.pwrite(descriptor, b"w", MIB)
        mapping[96:104] = bytes(8)
        mapping.flush()
    assert paths[2].read_bytes()[96:104] == bytes(8)


def test_writeback_ignores_the_zeros_that_a_lower_size_has_left(paths, write_unclosed):
    paths[1].write_bytes(b"h" * MIB)
    with open_descriptor(paths[0], os.O_RDWR) as descriptor, mmap.mmap(descriptor, 1) as header:
        assert header[0] == ord("h")
        os.truncate(paths[1], 100)
        with open(os.memfd_create("sent"), "rb") as output:
            assert os.sendfile(output.fileno(), descriptor, MIB // 2, 1) == 0
        write_unclosed(paths[1], b"r" * 100, "ab")
        os.ftruncate(descriptor, MIB)
        header[0] = ord("m")
        header.flush()
    assert paths[2].read_bytes()[:200] == b"m" + b"h" * 99 + b"r" * 100


def test_sendfile_is_as_current_as_the_preceding_read(paths, write_unclosed):
    paths[0].write_bytes(b"old")
    with open_descriptor(paths[0], os.O_RDWR) as reader:
        for contents in (b"newer", b"later"):
            write_unclosed(paths[1], contents, "r+b")
            assert os.pread(reader, 10, 0) == send_contents(reader) == contents


def read_asynchronously(descriptor):
    """Returns the first 16 bytes, read with `io_submit`."""
    buffer = ctypes.create_string_buffer(16)
    length = transfer_asynchronously(descriptor, buffer)
    if length < 0:
        raise OSError(-length, "the asynchronous read failed")
    return buffer.raw[:length]


def test_asynchronous_read_succeeds_after_a_writeback(paths):
    paths[0].write_bytes(b"data")
    with open_descriptor(paths[0], os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        mapping[0] = ord("D")
        mapping.flush()
        assert read_asynchronously(descriptor) == b"Data"


def test_asynchronous_read_sees_another_nodes_append(request, paths):
    is_direct = "direct_reads" in request.node.name  # Not all kernels need O_DIRECT for the bug.
    with open_descriptor(paths[0], os.O_RDWR | os.O_CREAT | is_direct * os.O_DIRECT) as descriptor:
        write_file(paths[1], b"data", "ab")
        assert read_asynchronously(descriptor) == b"data"


def test_asynchronous_read_sees_another_nodes_synced_append(paths):
    with open_descriptor(paths[0], os.O_RDWR | os.O_CREAT) as descriptor:
        with open_descriptor(paths[1], os.O_WRONLY | os.O_APPEND) as appender:
            os.write(appender, b"data")
            os.fsync(appender)
            assert read_asynchronously(descriptor) == b"data"


def test_preloaded_asynchronous_read_sees_another_nodes_append(directories, paths, write_unclosed):
    with Client(directories[0], PRELOAD_PREFIX) as client:
        descriptor = client.call(os.open, "file", os.O_RDWR | os.O_CREAT)
        write_unclosed(paths[1], b"data", "ab")
        assert client.call(read_asynchronously, descriptor) == b"data"


def test_preloaded_lock_from_the_end_uses_the_current_size(directories, paths, write_unclosed):
    with Client(directories[0], PRELOAD_PREFIX) as client:
        locker = client.call(os.open, "file", os.O_WRONLY | os.O_CREAT)
        write_unclosed(paths[1], b"data", "ab")
        client.call(fcntl.lockf, locker, fcntl.LOCK_EX, 0, 0, os.SEEK_END)
        with open_descriptor(paths[1], os.O_WRONLY) as observer:
            query = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
            assert struct.unpack("hhqqi4x", fcntl.fcntl(observer, fcntl.F_GETLK, query))[2] == 4


def test_append_descriptor_reads_unsynced_stores(paths):
    paths[0].write_bytes(b"old")
    with open_descriptor(paths[0], os.O_RDWR | os.O_APPEND) as reader:
        with map_file(paths[0]) as mapping:
            mapping[:] = b"new"
            assert os.pread(reader, 3, 0) == b"new"


def store_after_close(path, data=b"new"):
    libc, length = ctypes.CDLL(None), ctypes.c_size_t(len(data))
    libc.mmap.restype = ctypes.POINTER(ctypes.c_char)
    with open_descriptor(path, os.O_RDWR) as descriptor:  # `mmap.mmap` would keep a duplicate.
        address = libc.mmap(None, length, mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, None)
    ctypes.memmove(address, data, length)
    libc.munmap(address, length)


def test_stores_after_the_close_are_visible_after_munmap(paths):
    paths[0].write_bytes(b"old")
    store_after_close(paths[0])
    assert paths[1].read_bytes() == b"new"


@pytest.mark.parametrize("flags", [0, os.O_TRUNC], ids=["overwrite", "truncate"])
def test_write_replaces_the_stores_that_are_visible_after_munmap(paths, flags):
    size = 2 * MIB
    for _ in range(3):
        paths[0].write_bytes(bytes(size))
        store_after_close(paths[0], b"m" * size)
        with open_descriptor(paths[1], os.O_WRONLY | flags) as writer:
            os.pwrite(writer, b"written!", size - 8)
        assert read_file(paths[2], size - 8) == b"written!"


@pytest.mark.xfail(KERNEL_VERSION < (6, 16), strict=False, raises=AssertionError,
                   reason="munmap only queues the writeback")
def test_open_descriptor_has_the_stores_visible_after_munmap(paths):
    paths[0].touch()
    with open_descriptor(paths[1], os.O_RDONLY) as reader:
        for _ in range(10):
            paths[0].write_bytes(b"old")
            store_after_close(paths[0])
            assert os.pread(reader, 3, 0) == b"new"


@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_WRONLY], ids=["read_write", "write"])
def test_write_replaces_an_earlier_unsynced_store(paths, flags, write_unclosed):
    paths[0].write_bytes(b"a")
    with map_file(paths[0]) as mapping, open_descriptor(paths[0], flags) as writer:
        mapping[:] = b"m"
        os.pwrite(writer, b"w", 0)
        assert paths[1].read_bytes() == b"w"
        write_unclosed(paths[1], b"r", "r+b")
        mapping.flush()
    assert paths[2].read_bytes() == b"r"


def test_store_of_the_old_value_after_a_revalidation_is_written(paths, write_unclosed):
    paths[0].write_bytes(b"a")
    with map_file(paths[0]) as mapping:
        assert mapping[:] == b"a"
        write_unclosed(paths[1], b"r", "r+b")
        paths[0].stat()
        mapping[:] = b"a"
        mapping.flush()
    assert paths[2].read_bytes() == b"a"


def test_io_uring_read_ends_at_the_end_of_the_file(paths):
    buffer = ctypes.create_string_buffer(16)
    paths[0].write_bytes(b"data")
    with open_descriptor(paths[0], os.O_RDONLY) as reader:
        length = transfer_with_io_uring(reader, buffer)
    assert buffer.raw[:length] == b"data"


def test_hole_beyond_the_end_keeps_a_later_write(paths):
    paths[0].write_bytes(b"o" * 4000)
    with open_descriptor(paths[0], os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        assert mapping[0] == ord("o")
        with open(paths[1], "wb") as writer:
            allocate_range(descriptor, PUNCH_HOLE | KEEP_SIZE, 1000, 1000)
            writer.write(b"n" * 4000)
        paths[0].stat()
        mapping[0] = ord("m")
        mapping.flush()
    assert paths[2].read_bytes() == b"m" + b"n" * 3999


def test_truncating_open_discards_unsynced_stores(paths):
    paths[0].write_bytes(bytes(MIB))
    with map_file(paths[0]) as mapping:
        mapping[:] = b"o" * MIB
        open(paths[1], "r+b").close()
        paths[0].write_bytes(b"new")
    assert paths[2].read_bytes() == b"new"


def test_rwf_append_follows_a_local_truncate(paths):
    with open_descriptor(paths[0], os.O_RDWR | os.O_CREAT) as descriptor:
        os.write(descriptor, b"head,removed")
        os.ftruncate(descriptor, 5)
        os.pwritev(descriptor, [b"tail"], 0, os.RWF_APPEND)
    assert paths[1].read_bytes() == b"head,tail"


def test_store_into_an_outdated_word_fails_instead_of_tearing_it(paths, write_unclosed):
    paths[0].write_bytes(struct.pack("<q", 1))
    with map_file(paths[0]) as mapping:
        assert mapping[0] == 1
        write_unclosed(paths[1], struct.pack("<q", 1000), "r+b")
        mapping[:] = struct.pack("<q", 2)
        with expect_errno(errno.EIO):
            mapping.flush()
    assert struct.unpack("<q", paths[2].read_bytes()) == (1000,)
    paths[0].unlink()


def test_failed_writeback_fails_the_writers_close_and_no_read(paths, write_unclosed):
    paths[0].write_bytes(b"aa")
    with expect_errno(errno.EIO), open_descriptor(paths[0], os.O_RDWR) as writer:
        with open_descriptor(paths[0], os.O_RDONLY) as reader, mmap.mmap(writer, 0) as mapping:
            assert mapping[:] == b"aa"
            write_unclosed(paths[1], b"bb", "r+b")
            mapping[:] = b"ca"
            contents = os.pread(reader, 2, 0)
    assert contents == b"bb"
    paths[0].unlink()


def test_writeback_keeps_an_mtime_that_was_set_after_the_store(paths):
    paths[0].write_bytes(b"old")
    with map_file(paths[0]) as mapping:
        mapping[:] = b"new"
        os.utime(paths[0], (1000, 1000))
    assert (paths[1].read_bytes(), paths[1].stat().st_mtime) == (b"new", 1000)


def test_read_only_descriptor_that_has_truncated_follows_writes(paths):
    paths[0].write_bytes(b"old")
    with open_descriptor(paths[0], os.O_RDONLY | os.O_TRUNC) as reader:
        with open_descriptor(paths[1], os.O_WRONLY) as writer:
            os.pwrite(writer, b"new", 8 * MIB)
            assert os.pread(reader, 3, 8 * MIB) == b"new"


def test_open_file_becomes_executable(paths):
    shutil.copyfile("/bin/true", paths[1])
    with open_descriptor(paths[0], os.O_RDONLY):
        paths[1].chmod(0o755)
        assert subprocess.run([paths[0]]).returncode == 0


def test_chown_to_the_same_owner_changes_the_ctime(paths):
    paths[0].touch()
    old_ctime_ns = paths[1].stat().st_ctime_ns
    os.chown(paths[0], os.geteuid(), os.getegid())
    assert paths[1].stat().st_ctime_ns > old_ctime_ns
