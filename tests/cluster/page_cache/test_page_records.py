"""The records of mapped pages suffice for a merge, also after a scan of another file."""

import contextlib
import ctypes
import mmap
import os
import random

import pytest

from support.posix import CACHE_MODES, CACHED_MODE, KERNEL_VERSION, MIB, map_file, open_descriptor

# A daemon with 256 MiB has records for about 230 MiB, and copies of less than 1 MiB.
SCANNED_SIZE = 400 * MIB


def test_scan_keeps_the_copy_that_a_merge_needs(start_store):
    local, remote = start_store(3, environment=CACHED_MODE).mounts[:2]
    generator = random.Random(1)
    expected = bytearray(generator.randbytes(mmap.PAGESIZE))
    (local / "mapped").write_bytes(expected)
    (local / "scanned").write_bytes(generator.randbytes(8 * MIB))
    with map_file(local / "mapped") as mapping, open(local / "scanned", "r+b") as scanned:
        mapping[1000:2000] = expected[1000:2000] = generator.randbytes(1000)
        scanned.read()
        with open_descriptor(remote / "mapped", os.O_WRONLY) as writer:
            for offset in (0, 3000):
                expected[offset:offset + 100] = generator.randbytes(100)
                os.pwrite(writer, expected[offset:offset + 100], offset)
            mapping.flush()
    assert (remote / "mapped").read_bytes() == expected


def test_scan_drops_no_mapped_page(start_store):
    """A dropped page would lose the bytes of a transfer that has pinned it."""
    local = start_store(3, environment=CACHED_MODE).mounts[0]
    (local / "mapped").write_bytes(b"x" * mmap.PAGESIZE)
    with map_file(local / "mapped") as mapping:
        assert mapping[0] == ord("x")
        with open_descriptor(local / "scanned", os.O_RDWR | os.O_CREAT) as scanned:
            os.ftruncate(scanned, SCANNED_SIZE)
            for offset in range(0, SCANNED_SIZE, MIB):
                assert os.pread(scanned, 1, offset) == b"\0"
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
        residency = ctypes.c_ubyte()
        assert ctypes.CDLL(None).mincore(address, ctypes.c_size_t(1), ctypes.byref(residency)) == 0
        assert residency.value & 1


ROW_SIZE = mmap.PAGESIZE // 8
ARRAY_SIZE = 4 * MIB


def store_rows(mapping, expected, first_index, stride):
    for offset in range(first_index * ROW_SIZE, ARRAY_SIZE, stride * ROW_SIZE):
        mapping[offset:offset + ROW_SIZE] = expected[offset:offset + ROW_SIZE]


@pytest.mark.parametrize("mode", CACHE_MODES)
@pytest.mark.parametrize("has_zeros", [True, False], ids=["new", "overwritten"])
def test_interleaved_rows_of_two_nodes_merge(start_store, mode, has_zeros):
    """The first node has stored rows, and has lost most copies, when the second opens the file."""
    first, second, third = start_store(3, environment=CACHE_MODES[mode]).mounts
    generator = random.Random(1)
    (third / "array").write_bytes(bytes(ARRAY_SIZE) if has_zeros
                                  else generator.randbytes(ARRAY_SIZE))
    expected = generator.randbytes(ARRAY_SIZE)
    with contextlib.ExitStack() as stack:
        early = stack.enter_context(map_file(first / "array"))
        store_rows(early, expected, 0, 4)
        late = stack.enter_context(map_file(second / "array"))
        store_rows(late, expected, 1, 4)
        late.flush()
        store_rows(early, expected, 2, 4)
        store_rows(late, expected, 3, 4)
        early.flush()
        late.flush()
    assert (third / "array").read_bytes() == expected


def test_rows_merge_into_pages_that_were_read_before_the_second_open(start_store):
    first, second, third = start_store(3).mounts
    generator = random.Random(1)
    (third / "array").write_bytes(generator.randbytes(ARRAY_SIZE))
    expected = generator.randbytes(ARRAY_SIZE)
    with map_file(first / "array") as early:
        assert early[:] != expected
        with map_file(second / "array") as late:
            store_rows(early, expected, 0, 2)
            store_rows(late, expected, 1, 2)
            late.flush()
            early.flush()
    assert (third / "array").read_bytes() == expected


def test_interleaved_rows_merge_beyond_the_copies(start_store, request):
    first, second, third = start_store(3).mounts
    (third / "array").write_bytes(random.Random(1).randbytes(64 * MIB))
    with map_file(first / "array") as early, map_file(second / "array") as late:
        expected = bytes(value ^ 1 for value in early[:][:3])
        early[1] = expected[1]
        late[0], late[2] = expected[0], expected[2]
        request.applymarker(pytest.mark.xfail(
            strict=False, raises=OSError, reason="the copies hold a quarter of the RAM tier"))
        late.flush()
        early.flush()
    assert (third / "array").read_bytes()[:3] == expected


@pytest.mark.skipif(KERNEL_VERSION < (6, 16), reason="an open collects the stores of munmap")
def test_open_waits_for_no_writeback_of_another_node(start_store):
    """The kernel may write a page back at any time, so one unwritten page of five suffices."""
    first, second, third = start_store(3).mounts

    def read_beside_dirty_page(name):
        (third / name).write_bytes(b"old")
        with map_file(first / name) as early:
            early[:] = b"new"
            with open_descriptor(second / name, os.O_RDWR) as descriptor:
                return os.pread(descriptor, 3, 0)

    assert b"old" in map(read_beside_dirty_page, "abcde")
