"""Processes on several nodes use one file in all ways at once, each in its own byte range."""

import fcntl
import mmap
import multiprocessing
import os
import random

import pytest

from support.posix import KIB, open_descriptor

pytest_plugins = ["posix_fixtures"]

WORKER_COUNT = 6
RANGE_SIZE = 10 * KIB + 1  # Neighbours, which are on different nodes, share a page.
MAPPED_SIZE = WORKER_COUNT * RANGE_SIZE
OPERATION_COUNT = 200


def run_operations(path, worker_index, seed):
    """Returns the contents that the worker's range must have."""
    generator = random.Random(seed * WORKER_COUNT + worker_index)
    base, expected = worker_index * RANGE_SIZE, bytearray(RANGE_SIZE)

    def change_bytes():
        size = generator.choice([1, 100, 5000, 9000])
        offset = generator.choice([0, RANGE_SIZE - size, generator.randrange(RANGE_SIZE - size)])
        expected[offset:offset + size] = data = generator.randbytes(size)
        return data, base + offset

    def store_bytes():
        data, offset = change_bytes()
        mapping[offset:offset + len(data)] = data

    def write_through_new_descriptor():
        with open_descriptor(path, os.O_WRONLY) as writer:
            os.pwrite(writer, *change_bytes())

    def cycle_lock():
        fcntl.lockf(descriptor, fcntl.LOCK_EX, RANGE_SIZE, base)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, RANGE_SIZE, base)

    def check_read():
        assert os.pread(descriptor, RANGE_SIZE, base) == expected

    def check_size():
        assert os.lseek(descriptor, 0, os.SEEK_END) >= MAPPED_SIZE

    with open_descriptor(path, os.O_RDWR) as descriptor:
        with mmap.mmap(descriptor, MAPPED_SIZE) as mapping:
            operations = [
                store_bytes, store_bytes, mapping.flush, write_through_new_descriptor, cycle_lock,
                check_read, check_size, path.stat,
                lambda: os.pwrite(descriptor, *change_bytes()),
                lambda: os.ftruncate(descriptor, MAPPED_SIZE + generator.randrange(64 * KIB)),
                lambda: os.fchmod(descriptor, 0o600),
                lambda: mapping.madvise(mmap.MADV_DONTNEED),
            ]
            for _ in range(OPERATION_COUNT):
                generator.choice(operations)()
                assert mapping[base:base + RANGE_SIZE] == expected
    return expected


@pytest.mark.sanitizer
@pytest.mark.parametrize("seed", range(2))
def test_mixed_access_neither_hangs_nor_loses_bytes(paths, seed):
    paths[0].write_bytes(bytes(MAPPED_SIZE))
    arguments = [(paths[index % 2], index, seed) for index in range(WORKER_COUNT)]
    with multiprocessing.Pool(WORKER_COUNT) as pool:
        ranges = pool.starmap(run_operations, arguments, chunksize=1)
    assert paths[2].read_bytes()[:MAPPED_SIZE] == b"".join(ranges)
