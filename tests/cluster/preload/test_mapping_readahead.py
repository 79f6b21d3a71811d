"""The library reads the parts of a new mapping ahead that the last two mappings have used."""

import ctypes
import mmap
import os
import random

import pytest

from support.client import Client
from support.posix import KIB
from support.system import PRELOAD_PREFIX, wait_until

FILE_SIZE = 1024 * KIB
SLAB = slice(400 * KIB, 450 * KIB)
FAULT_AROUND_BYTES = 64 * KIB


def make_contents(index):
    return random.Random(index).randbytes(FILE_SIZE)


def list_cached_offsets(address):
    states = (ctypes.c_ubyte * (FILE_SIZE // mmap.PAGESIZE))()
    assert ctypes.CDLL(None).mincore(ctypes.c_void_p(address), ctypes.c_size_t(FILE_SIZE),
                                     states) == 0
    return [index * mmap.PAGESIZE for index, state in enumerate(states) if state & 1]


def map_slab(index, flags, expects_readahead=False):
    """Returns the offsets of the pages that are cached afterwards."""
    descriptor = os.open(f"file-{index}", flags)
    access = mmap.ACCESS_WRITE if flags == os.O_RDWR else mmap.ACCESS_COPY
    with mmap.mmap(descriptor, 0, access=access) as mapping:
        os.close(descriptor)
        address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
        if expects_readahead:
            slab_offsets = set(range(SLAB.start, SLAB.stop, mmap.PAGESIZE))
            wait_until(lambda: slab_offsets <= set(list_cached_offsets(address)), 10)
        assert mapping[SLAB] == make_contents(index)[SLAB]
        return list_cached_offsets(address)


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR], ids=["read_only", "read_write"])
def test_third_mapping_has_its_slab_before_a_fault_and_little_else(start_store, flags):
    store = start_store(2)
    for index in range(3):
        (store.mounts[1] / f"file-{index}").write_bytes(make_contents(index))
    with Client(store.mounts[0], PRELOAD_PREFIX) as client:
        for index in range(2):
            client.call(map_slab, index, flags)
        offsets = client.call(map_slab, 2, flags, expects_readahead=True)
    assert SLAB.start - FAULT_AROUND_BYTES < offsets[0]
    assert offsets[-1] < SLAB.stop + FAULT_AROUND_BYTES
