"""Once a call has revealed another node's change, the mappings of the caller's node show it."""

import ctypes
import mmap
import os
import time

import pytest

from support.client import Client, write_file
from support.posix import CACHE_MODES, open_descriptor
from support.preload import FAST_PATH_PREFIX

RECORD = b"x" * 1000
RECORD_COUNT = 300
MAPPING_SIZE = RECORD_COUNT * len(RECORD)


def map_beyond_end(flags):
    """Returns a descriptor of "file", and the address of a mapping that is longer than the file."""
    descriptor = os.open("file", flags)
    protection = mmap.PROT_READ | (mmap.PROT_WRITE if flags == os.O_RDWR else 0)
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    address = libc.mmap(None, MAPPING_SIZE, protection, mmap.MAP_SHARED, descriptor, 0)
    ctypes.string_at(address, 1)
    return descriptor, address


def follow_mapping(call, descriptor, address):
    """Returns the sizes at which the mapping lacked the last byte."""
    size, stale_sizes = 0, set()
    while size < MAPPING_SIZE:
        time.sleep(0.0005)
        if call == "read":
            size += len(os.pread(descriptor, MAPPING_SIZE, size))
        else:
            size = os.stat("file" if call == "stat" else descriptor).st_size
        if ctypes.string_at(address + size - 1, 1) != b"x":
            stale_sizes.add(size)
    return stale_sizes


@pytest.mark.parametrize("call", ["stat", "fstat", "read"])
def test_preloaded_call_updates_the_mapping_during_a_close(start_store, call):
    store = start_store(3)
    (store.mounts[0] / "file").write_bytes(RECORD)
    with Client(store.mounts[1], FAST_PATH_PREFIX) as reader:
        reader.start_call(follow_mapping, call, *reader.call(map_beyond_end, os.O_RDONLY))
        for _ in range(RECORD_COUNT - 1):
            write_file(store.mounts[0] / "file", RECORD, "ab")
            time.sleep(0.002)
        assert reader.finish_call() == set()


def read_mapping_after_marker(call, marker, address):
    if call == "stat":
        assert os.stat("marker").st_size == 4
    elif call == "listing":
        assert "added" in os.listdir(".")
    else:
        assert os.pread(marker, 4, 0) == b"done"
    return ctypes.string_at(address, 3), ctypes.string_at(address + mmap.PAGESIZE, 3)


@pytest.mark.parametrize("mode, prefix, call", [
    (mode, prefix, call) for mode, prefix in zip(CACHE_MODES, [FAST_PATH_PREFIX, ()])
    for call in ["stat", "listing", "read"]])
def test_first_call_after_a_rejoin_follows_the_update_of_mappings(start_store, mode, prefix, call):
    store = start_store(3, environment=CACHE_MODES[mode])
    local = store.mounts[0]
    (local / "file").write_bytes(b"old".ljust(mmap.PAGESIZE))
    (local / "marker").write_bytes(b"-")
    with Client(store.mounts[1], prefix) as reader:
        _, address = reader.call(map_beyond_end, os.O_RDWR)
        marker = reader.call(os.open, "marker", os.O_RDONLY)
        store.pause_node(1)
        with open_descriptor(local / "file", os.O_WRONLY) as descriptor:
            os.write(descriptor, b"new".ljust(mmap.PAGESIZE) * 2)
        write_file(local / "marker", b"done", "r+b")
        (local / "added").touch()
        reader.start_call(read_mapping_after_marker, call, marker, address)
        store.resume_node(1)
        assert reader.finish_call() == (b"new", b"new")
