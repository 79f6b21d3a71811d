"""A `read` never returns the zeros that pad a cached page, while the file's size changes.

The writers leave no hole and write no zero, so every zero in a result is padding.
"""

import contextlib
import mmap
import os

import pytest

from support.posix import KIB, MIB, open_descriptor
from support.system import PRELOAD_PREFIX

pytest_plugins = ["application_fixtures"]

FILE_NAME = "file"
READER_COUNT = 4
RECORD = b"x" * 68
RECORD_COUNT = 400

# The descriptors of FILE_NAME that a writer keeps open, by their flags.
writer_descriptors = {}


def write_bytes(flags, offset, data):
    """With O_APPEND in `flags`, Linux ignores `offset`."""
    if flags not in writer_descriptors:
        writer_descriptors[flags] = os.open(FILE_NAME, flags)
    assert os.pwrite(writer_descriptors[flags], data, offset) == len(data)


def count_zeros_until_stopped(flags, stop_path):
    zero_count = 0
    with open_descriptor(FILE_NAME, flags) as descriptor:
        while not os.path.exists(stop_path):
            zero_count += os.pread(descriptor, MIB, 0).count(0)
    return zero_count


def map_pages_until_stopped(stop_path):
    """The kernel copies the bytes, so that an access beyond the end gives EFAULT, not SIGBUS."""
    with open_descriptor(FILE_NAME, os.O_RDWR) as descriptor:
        with open(os.memfd_create("copy"), "wb") as output:
            while not os.path.exists(stop_path):
                with mmap.mmap(descriptor, 0) as mapping, contextlib.suppress(OSError):
                    for _ in range(200):
                        os.pwrite(output.fileno(), mapping, 0)


@pytest.fixture
def run_readers(application_store, start_client, tmp_path):
    """A context manager that reads the file on node 0, and then expects that no zero was read."""
    @contextlib.contextmanager
    def run_clients(is_mapped):
        directory, stop_path = application_store.mounts[0], tmp_path / "stop"
        (directory / FILE_NAME).write_bytes(RECORD)
        readers = [start_client(directory) for _ in range(READER_COUNT)]
        mappers = [start_client(directory) for _ in range(is_mapped)]
        for client in readers + mappers:
            client.call(write_bytes, os.O_RDWR, 0, RECORD)
        for index, reader in enumerate(readers):
            reader.start_call(count_zeros_until_stopped, index % 2 * os.O_RDWR, stop_path)
        for mapper in mappers:
            mapper.start_call(map_pages_until_stopped, stop_path)
        yield
        stop_path.touch()
        assert [reader.finish_call() for reader in readers] == [0] * READER_COUNT
        for mapper in mappers:
            mapper.finish_call()

    return run_clients


# The rank, the command prefix and the open flags of each writer.
REMOTE_WRITER = (1, (), os.O_WRONLY)
WRITER_LAYOUTS = {
    "remote": [REMOTE_WRITER],
    "preloaded": [(0, PRELOAD_PREFIX, os.O_WRONLY)],
    "appending": [(0, (), os.O_WRONLY | os.O_APPEND)],
    "remote_and_cached": [REMOTE_WRITER, (0, (), os.O_RDWR)],
    "remote_and_appending": [REMOTE_WRITER, (0, (), os.O_WRONLY | os.O_APPEND)],
}


@pytest.mark.parametrize("is_mapped", [False, True], ids=["unmapped", "mapped"])
@pytest.mark.parametrize("layout", WRITER_LAYOUTS)
def test_reads_during_extensions(application_store, start_client, run_readers, layout, is_mapped):
    writers = [(start_client(application_store.mounts[rank], command_prefix), flags)
               for rank, command_prefix, flags in WRITER_LAYOUTS[layout]]
    with run_readers(is_mapped):
        for index in range(1, RECORD_COUNT):
            writer, flags = writers[index % len(writers)]
            writer.call(write_bytes, flags, index * len(RECORD), RECORD)


def grow_and_truncate_repeatedly():
    for index in range(150):
        write_bytes(os.O_WRONLY | os.O_APPEND, 0, b"x" * (500 * KIB))
        os.truncate(FILE_NAME, 1 + index * 1000)


@pytest.mark.parametrize("is_mapped", [False, True], ids=["unmapped", "mapped"])
@pytest.mark.parametrize("rank", [0, 1], ids=["local", "remote"])
def test_reads_during_truncates(application_store, start_client, run_readers, rank, is_mapped):
    with run_readers(is_mapped):
        start_client(application_store.mounts[rank]).call(grow_and_truncate_repeatedly)


def test_write_beyond_the_cached_size_keeps_another_nodes_bytes(application_store):
    """Recent kernels clear the cached bytes between their size and the offset of such a write."""
    local_path, remote_path = (mount / FILE_NAME for mount in application_store.mounts[:2])
    local_path.write_bytes(b"a" * 100)
    with open_descriptor(local_path, os.O_RDWR) as local, mmap.mmap(local, 0) as mapping:
        with open_descriptor(remote_path, os.O_WRONLY) as remote:
            os.pwrite(remote, b"b" * 100, 100)
            mapping[0] = ord("m")
            os.pwrite(local, b"c" * 100, 200)
        expected = b"m" + b"a" * 99 + b"b" * 100 + b"c" * 100
        assert os.pread(local, KIB, 0) == expected
    assert remote_path.read_bytes() == expected
