"""A sync updates the read mount while its caller holds the inode lock of the main mount."""

import os

from support.client import Client
from support.posix import map_file
from support.preload import FAST_PATH_PREFIX


def store_and_sync():
    with map_file("file") as mapping, open("file", "r+b", 0) as writer:
        mapping[:1] = b"M"
        os.pwrite(writer.fileno(), b"W", 1)
        os.fsync(writer.fileno())
        os.ftruncate(writer.fileno(), 3)


def test_sync_of_a_mapped_file_returns_beside_a_descriptor_of_the_read_mount(start_store):
    store = start_store()
    (store.mounts[1] / "file").write_bytes(b"data")
    with Client(store.mounts[0], FAST_PATH_PREFIX) as reader, Client(store.mounts[0]) as writer:
        descriptor = reader.call(os.open, "file", os.O_RDONLY)
        reader_id = reader.call(os.getpid)
        assert os.stat(f"/proc/{reader_id}/fd/{descriptor}").st_dev != store.mounts[0].stat().st_dev
        writer.call(store_and_sync)
        assert reader.call(os.pread, descriptor, 9, 0) == b"MWt"
