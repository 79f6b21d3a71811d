"""Objects that a mapping has written. Only kernels before Linux 6.16 need the daemon for this."""

import ctypes
import os

import pytest

from support.posix import MIB, map_beyond_end, open_descriptor
from support.s3 import read_object

pytest_plugins = ["s3_fixtures"]


@pytest.mark.parametrize("mapper_rank", [0, 1], ids=["same_node", "other_node"])
def test_get_has_the_stores_visible_after_munmap(shared_store, s3_clients, bucket, mapper_rank):
    size, path = 4 * MIB, shared_store.mounts[mapper_rank] / bucket / "key"
    path.write_bytes(bytes(size))
    for value in b"abc":
        with open_descriptor(path, os.O_RDWR) as descriptor:
            address = map_beyond_end(descriptor, size)
        ctypes.memset(address, value, size)
        ctypes.CDLL(None).munmap(ctypes.c_void_p(address), ctypes.c_size_t(size))
        assert read_object(s3_clients[0], bucket, "key", Range="bytes=-1") == bytes([value])
