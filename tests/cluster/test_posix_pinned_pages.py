"""Transfers that pin the pages of a mapping, while its file is used in other ways."""

import contextlib
import ctypes
import itertools
import mmap
import os
import random
from pathlib import Path

import pytest

from support.posix import MIB, map_file, open_descriptor, repeat_in_background, uses_direct_reads

pytest_plugins = ["posix_fixtures"]

MAPPED_SIZE = 2 * MIB
FILE_SIZE = 2 * MAPPED_SIZE
SHARED_SIZE = 512  # The end of the mapping, which the transfer leaves to other writers.


def write_bytes(path, offset, data):
    with open_descriptor(path, os.O_WRONLY) as writer:
        os.pwrite(writer, data, offset)


def write_elsewhere(path, index):
    write_bytes(path, FILE_SIZE - 1, bytes([index % 256]))


def write_same_page(path, index):
    write_bytes(path, MAPPED_SIZE - SHARED_SIZE, bytes([index % 256]) * SHARED_SIZE)


def grow_file(path, index):
    os.truncate(path, FILE_SIZE + 1000 * index)


def shrink_file(path, index):
    os.truncate(path, FILE_SIZE - index)


def map_again(path, _index):
    map_file(path).close()


def read_directly(source_path, mapping):
    with open_descriptor(source_path, os.O_RDONLY | os.O_DIRECT) as source:
        with memoryview(mapping)[:-SHARED_SIZE] as buffer:
            assert os.readv(source, [buffer]) == len(buffer)


def write_process_memory(source_path, mapping):
    source = ctypes.create_string_buffer(source_path.read_bytes())
    size = len(mapping) - SHARED_SIZE
    vectors = [(ctypes.c_size_t * 2)(ctypes.addressof(ctypes.c_char.from_buffer(buffer)), size)
               for buffer in (source, mapping)]
    count, flags = ctypes.c_ulong(1), ctypes.c_ulong(0)
    write_vectors = ctypes.CDLL(None).process_vm_writev
    assert write_vectors(os.getpid(), vectors[0], count, vectors[1], count, flags) == size


@pytest.mark.sanitizer
@pytest.mark.parametrize("transfer", [read_directly, write_process_memory])
@pytest.mark.parametrize("node_index", [0, 1], ids=["local", "remote"])
@pytest.mark.parametrize(
    "change_file", [write_elsewhere, write_same_page, grow_file, shrink_file, map_again])
def test_transfer_survives_changes(request, directories, paths, change_file, node_index, transfer):
    """The source is on another mount, so the mapping's daemon does not see the transfer."""
    lossy_changes = [(write_same_page, 0), (write_same_page, 1), (shrink_file, 0)] + (
        [(map_again, 0)] if uses_direct_reads(paths[0]) else [(grow_file, 1), (shrink_file, 1)])
    if (change_file, node_index) in lossy_changes:
        request.applymarker(pytest.mark.xfail(
            strict=False, raises=AssertionError, reason="Linux drops pages that a transfer pins"))
    # The preload library leaves this path to the kernel.
    source_path = Path(f"/proc/self/root{directories[2]}/source")
    indexes = itertools.count(1)

    def change_and_revalidate():
        change_file(paths[node_index], next(indexes))
        paths[0].stat()

    paths[0].touch()
    os.truncate(paths[0], FILE_SIZE)
    for seed in range(3):
        expected = random.Random(seed).randbytes(MAPPED_SIZE - SHARED_SIZE)
        source_path.write_bytes(expected)
        with open_descriptor(paths[0], os.O_RDWR) as target:
            with mmap.mmap(target, MAPPED_SIZE) as mapping:
                with repeat_in_background(change_and_revalidate):
                    transfer(source_path, mapping)
                shared_bytes = mapping[-SHARED_SIZE:]
        is_intact = paths[2].read_bytes()[:MAPPED_SIZE] == expected + shared_bytes
        assert is_intact  # A verbose pytest would need minutes for the difference.


@pytest.mark.sanitizer
def test_refreshes_keep_concurrent_stores_between_the_remote_bytes(paths):
    size, round_count = 3 * mmap.PAGESIZE, 30
    paths[0].write_bytes(bytes(size))
    with contextlib.ExitStack() as stack:
        mappings = [stack.enter_context(map_file(path)) for path in paths[:2]]
        for path in paths[:2]:
            stack.enter_context(repeat_in_background(path.stat))
        for value in range(1, round_count + 1):
            for index, mapping in enumerate(mappings):
                mapping[index::64] = bytes([value]) * (size // 64)
                mapping.flush()
            expected = (bytes([value] * 2) + bytes(62)) * (size // 64)
            assert paths[2].read_bytes() == expected
            for path, mapping in zip(paths, mappings):
                path.stat()
                assert mapping[:] == expected


@pytest.mark.parametrize("stride", [1, 2, 5000], ids=["dense", "alternating", "sparse"])
def test_mapping_shows_a_rewritten_file(paths, stride):
    expected = bytearray(random.Random(4).randbytes(3 * MIB + 100))
    paths[0].write_bytes(expected)
    with map_file(paths[0]) as mapping:
        for value in b"ab":
            assert mapping[:] == expected
            expected[::stride] = bytes([value]) * len(expected[::stride])
            write_bytes(paths[1], 0, expected)
            paths[0].stat()
        assert mapping[:] == expected
