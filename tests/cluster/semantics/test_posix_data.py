"""File contents and sizes, written through one node's mount and read through another's."""

import collections
import mmap
import os
import random
import shutil
import subprocess

import pytest

from support.posix import (KIB, MIB, open_descriptor, repeat_in_background, run_in_parallel,
                           send_contents)
from support.system import wait_until

pytest_plugins = ["posix_fixtures"]


@pytest.mark.sanitizer
@pytest.mark.parametrize("size", [0, 1, 16 * KIB + 1, MIB, 9 * MIB + 13])
def test_open_after_close_sees_each_version(paths, size):
    for version in range(3):
        contents = random.Random(version).randbytes(size)
        paths[version].write_bytes(contents)
        for path in paths:
            assert path.stat().st_size == size
            assert path.read_bytes() == contents


def test_open_descriptor_sees_overwrite_and_growth_after_close(paths):
    paths[0].write_bytes(b"a" * 5000)
    with open_descriptor(paths[1], os.O_RDONLY) as reader:
        for contents in [b"a" * 5000, b"b" * 5000, b"c" * 5000, b"d" * 9000]:
            with open_descriptor(paths[0], os.O_WRONLY) as writer:
                os.write(writer, contents)
            os.utime(paths[0], (1, 1))  # The kernel alone would take this for an unchanged file.
            assert os.pread(reader, MIB, 0) == contents
            assert os.lseek(reader, 0, os.SEEK_END) == len(contents)


def test_sendfile_follows_another_node_without_other_calls(paths):
    paths[0].write_bytes(b"a" * 5000)
    with open_descriptor(paths[1], os.O_RDONLY) as reader:
        assert send_contents(reader) == b"a" * 5000
        for contents in [b"b" * 5000, b"c" * 9000, b"d" * 100]:
            paths[0].write_bytes(contents)
            wait_until(lambda: send_contents(reader) == contents)


def test_local_writers_do_not_hide_another_nodes_growth(paths):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as local_writer:
        with repeat_in_background(lambda: os.pwrite(local_writer, b"x", 0)):
            for offset in range(100, 50000, 100):
                with open_descriptor(paths[1], os.O_WRONLY) as writer:
                    os.pwrite(writer, b"tail", offset)
                with open_descriptor(paths[0], os.O_RDONLY) as reader:
                    assert os.pread(reader, 10, offset) == b"tail"


def test_write_is_visible_at_once_on_its_own_node(paths):
    paths[0].write_bytes(b"old")
    with open_descriptor(paths[0], os.O_WRONLY) as writer:
        with open_descriptor(paths[0], os.O_RDONLY) as reader:
            for contents in [b"one", b"two", b"longer"]:
                os.pwrite(writer, contents, 0)
                assert os.pread(reader, 100, 0) == contents
                assert paths[0].stat().st_size == len(contents)


@pytest.mark.parametrize("flags, publish", [
    (0, os.fsync),
    (0, lambda descriptor: os.close(os.dup(descriptor))),
    (os.O_SYNC, lambda descriptor: None),
], ids=["fsync", "close_duplicate", "o_sync"])
def test_size_is_published_while_the_file_stays_open(paths, flags, publish):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT | flags) as writer:
        for count in range(1, 4):
            os.write(writer, b"x" * 3 * MIB)
            publish(writer)
            assert paths[1].read_bytes() == b"x" * 3 * MIB * count


@pytest.mark.sanitizer
def test_concurrent_unaligned_writes_are_byte_exact(paths):
    record_size, worker_count = 47008, 6
    expected = random.Random(1).randbytes(record_size * worker_count * 20)

    def write_records(worker):
        with open_descriptor(paths[worker % len(paths)], os.O_RDWR | os.O_CREAT) as writer:
            for offset in range(worker * record_size, len(expected), worker_count * record_size):
                os.pwrite(writer, expected[offset:offset + record_size], offset)

    run_in_parallel(write_records, range(worker_count))
    assert paths[0].read_bytes() == expected


def test_more_writers_than_request_buffers_all_complete(directories):
    def write_and_read(worker):
        contents = bytes([worker]) * (2 * MIB if worker % 2 else 60 * KIB)
        (directories[0] / str(worker)).write_bytes(contents)
        return (directories[0] / str(worker)).read_bytes() == contents

    assert all(run_in_parallel(write_and_read, range(48)))


@pytest.mark.parametrize("record_size, record_count", [(101, 200), (5000, 50), (MIB, 3)])
@pytest.mark.parametrize("access_mode", [os.O_WRONLY, os.O_RDWR])
def test_appends_are_atomic(paths, access_mode, record_size, record_count):
    header, workers = b"unaligned", range(1, 7)
    paths[0].write_bytes(header)

    def append_records(worker):
        record = mmap.mmap(-1, record_size)  # A 1 MiB record must be page-aligned in memory.
        record.write(bytes([worker]) * record_size)
        with open_descriptor(paths[worker % len(paths)], access_mode | os.O_APPEND) as writer:
            for _ in range(record_count):
                assert os.write(writer, record) == record_size

    run_in_parallel(append_records, workers)
    contents = paths[1].read_bytes()
    offsets = range(len(header), len(contents), record_size)
    records = collections.Counter(contents[offset:offset + record_size] for offset in offsets)
    assert records == {bytes([worker]) * record_size: record_count for worker in workers}


def test_holes_read_as_zeros_past_4_gib(paths):
    offset = 4 * 1024 * MIB + 7
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as writer:
        os.pwrite(writer, b"end", offset)
    with open_descriptor(paths[1], os.O_RDONLY) as reader:
        assert os.pread(reader, 3 * MIB, offset - 2 * MIB) == bytes(2 * MIB) + b"end"


def test_read_of_many_small_fragments(paths):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as writer:
        for index in range(1500):
            os.pwrite(writer, b"x", index * 50 + 49)
    assert paths[1].read_bytes() == (bytes(49) + b"x") * 1500


def test_truncated_bytes_never_return(paths):
    paths[0].write_bytes(b"x" * 5 * MIB)
    with open_descriptor(paths[2], os.O_RDONLY) as reader:
        assert os.pread(reader, 20, 0) == b"x" * 20
        os.truncate(paths[1], 10)
        assert os.lseek(reader, 0, os.SEEK_END) == 10
        os.truncate(paths[0], 5 * MIB)
        assert os.pread(reader, 6 * MIB, 0) == b"x" * 10 + bytes(5 * MIB - 10)
        with open_descriptor(paths[1], os.O_WRONLY | os.O_TRUNC):
            assert os.pread(reader, 20, 0) == b""


@pytest.mark.parametrize("removal", ["unlink", "rename"])
def test_open_descriptor_outlives_its_name(directories, paths, removal):
    paths[0].write_bytes(b"first")
    with open_descriptor(paths[1], os.O_RDWR) as descriptor:
        if removal == "unlink":
            paths[2].unlink()
        else:
            (directories[2] / "new").write_bytes(b"replacement")
            (directories[2] / "new").rename(paths[2])
        os.pwrite(descriptor, b" second", 5)
        assert os.pread(descriptor, 100, 0) == b"first second"
        assert os.fstat(descriptor).st_nlink == 0
        assert os.listdir(directories[0]) == ([] if removal == "unlink" else ["file"])


def test_executable_runs_and_can_be_rewritten(paths):
    for program, exit_code in [("true", 0), ("false", 1)]:
        shutil.copy(shutil.which(program), paths[0])
        assert subprocess.run([paths[1]], timeout=60).returncode == exit_code
