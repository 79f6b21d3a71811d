"""Sequences of calls in which the kernel's pages or size differ from the store's."""

import errno
import mmap
import os
import shutil
import struct
import subprocess

import pytest

from support.client import write_file
from support.posix import (KEEP_SIZE, MIB, PUNCH_HOLE, allocate_range, expect_errno, map_file,
                           open_descriptor)

pytest_plugins = ["posix_fixtures"]
pytestmark = pytest.mark.sanitizer


def test_writeback_keeps_the_bytes_beyond_the_kernels_size(paths):
    """The kernel zeroes them in its page at a writeback, as with slabs of a `numpy.memmap`."""
    paths[0].write_bytes(b"h" * 100)
    with map_file(paths[0]) as header:
        write_file(paths[1], b"r" * 100, "ab")
        for value in b"12":
            header[0] = value
            header.flush()
            assert paths[0].read_bytes().count(b"r") == 100
    assert paths[2].read_bytes() == b"2" + b"h" * 99 + b"r" * 100


def test_write_beyond_the_kernels_size_keeps_the_bytes_before_it(paths):
    paths[0].write_bytes(b"h" * 100)
    with open_descriptor(paths[0], os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as header:
        write_file(paths[1], b"r" * 100, "ab")
        assert header[0] == ord("h")
        os.pwrite(descriptor, b"w" * 100, 200)
        header[0] = ord("m")
        header.flush()
    assert paths[2].read_bytes() == b"m" + b"h" * 99 + b"r" * 100 + b"w" * 100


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


def test_store_into_an_outdated_word_fails_instead_of_tearing_it(paths):
    paths[0].write_bytes(struct.pack("<q", 1))
    with map_file(paths[0]) as mapping:
        assert mapping[0] == 1
        write_file(paths[1], struct.pack("<q", 1000), "r+b")
        mapping[:] = struct.pack("<q", 2)
        with expect_errno(errno.EIO):
            mapping.flush()
    assert struct.unpack("<q", paths[2].read_bytes()) == (1000,)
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
