"""Several nodes extend one file, while the daemon updates the size in its kernel."""

import ctypes
import multiprocessing
import os
import random
import time

import pytest

from support.client import write_file
from support.posix import KERNEL_VERSION, MIB, map_beyond_end, open_descriptor

pytest_plugins = ["posix_fixtures"]

MAX_SIZE = 8 * MIB
RACE_SECONDS = 5


@pytest.mark.parametrize("shared_mounts", [
    pytest.param("page_cache", marks=pytest.mark.xfail(
        KERNEL_VERSION >= (6, 17), strict=False, raises=AssertionError,
        reason="a writeback zeroes the bytes of an extending cached write")),
    "direct_reads",
], indirect=True)
def test_stores_into_a_range_that_a_write_has_added_survive(paths):
    def fill_ranges(descriptor):
        address = map_beyond_end(descriptor, MAX_SIZE)
        while time.monotonic() < deadline and end.value < MAX_SIZE // 2:
            length = random.randint(2, 2000)
            with end.get_lock():
                offset = end.value
                end.value += length
            os.pwrite(descriptor, b"x", offset + length - 1)
            ctypes.memset(address + offset, ord("m"), length - 1)
            if random.random() < 0.25:
                os.fsync(descriptor)
        os.fsync(descriptor)

    def poll_size(descriptor):
        while time.monotonic() < deadline:
            os.fstat(descriptor)
            time.sleep(0.0003)

    def run_worker(function, path):
        random.seed()
        with open_descriptor(path, os.O_RDWR) as descriptor:
            function(descriptor)
        os._exit(0)  # The normal exit fails if xdist runs the test outside the main thread.

    paths[0].touch()
    end, deadline = multiprocessing.Value("q"), time.monotonic() + RACE_SECONDS
    workers = [multiprocessing.Process(target=run_worker, args=(function, paths[index % 3]))
               for index, function in enumerate([fill_ranges] * 5 + [poll_size] * 2)]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    assert [worker.exitcode for worker in workers] == [0] * len(workers)
    contents = paths[2].read_bytes()
    assert (len(contents), contents.count(0)) == (end.value, 0)


@pytest.mark.parametrize("call_with_inode_lock", [
    lambda descriptor: os.lseek(descriptor, 0, os.SEEK_END),
    lambda descriptor: os.fchown(descriptor, os.geteuid(), os.getegid()),
    lambda descriptor: os.fchmod(descriptor, 0o600),
], ids=["lseek", "chown", "chmod"])
def test_holder_of_the_inode_lock_gets_a_new_size(paths, call_with_inode_lock):
    with open_descriptor(paths[0], os.O_RDWR | os.O_CREAT) as descriptor:
        with open_descriptor(paths[1], os.O_WRONLY) as remote:
            os.write(remote, b"data")
            call_with_inode_lock(descriptor)
        write_file(paths[1], b"more", "ab")
        assert os.lseek(descriptor, 0, os.SEEK_END) == 8
