"""On a kernel that may evict an inode of the read mount while its readahead is pending."""

import os

import pytest

from page_cache.test_read_mount import ReadMount
from support.posix import KIB, open_descriptor

EXTENT_SIZE = 128 * KIB
EXTENT_COUNT = 128
ROUND_COUNT = 4


@pytest.mark.timeout(240)
@pytest.mark.parametrize("flags, expected_size", [
    (os.O_WRONLY, EXTENT_COUNT * EXTENT_SIZE), (os.O_WRONLY | os.O_TRUNC, 1)],
    ids=["write", "truncate"])
def test_change_follows_the_readahead_of_a_closed_file(start_store, flags, expected_size):
    store = start_store(2, "--memory", "160M")
    read_mount = ReadMount(store, 0)
    for index in range(ROUND_COUNT):
        path = store.mounts[0] / f"input{index}"
        (store.mounts[1] / path.name).write_bytes(b"a" * (EXTENT_COUNT * EXTENT_SIZE))
        with read_mount.open_file(path.name) as reader:
            for offset in range(0, EXTENT_COUNT * EXTENT_SIZE, EXTENT_SIZE):
                os.posix_fadvise(reader, offset, EXTENT_SIZE, os.POSIX_FADV_WILLNEED)
        with open_descriptor(path, flags) as writer:
            os.write(writer, b"x")
        # This lookup needs the lock under which the kernel evicts the old inode.
        with read_mount.open_file(path.name) as reader:
            assert (os.read(reader, 1), os.fstat(reader).st_size) == (b"x", expected_size)
