"""Readers follow files that other nodes are still writing, and writers preallocate them."""

import errno
import os
import random
import subprocess
import time

import h5py
import numpy as np
import pytest

from support.client import call_concurrently, read_file, write_file
from support.posix import (
    COLLAPSE_RANGE, KEEP_SIZE, KIB, MIB, PUNCH_HOLE, ZERO_RANGE, allocate_range, expect_errno,
    open_descriptor,
)

pytest_plugins = ["application_fixtures"]

TIMEOUT_SECONDS = 60
FRAME_SHAPE = (600, 700)

open_hdf5_files = []


@pytest.fixture
def store_options():
    return ["--disk", "0"]


@pytest.mark.sanitizer
def test_read_and_stat_see_each_unflushed_write(clients):
    writer = clients[0].call(os.open, "log", os.O_WRONLY | os.O_CREAT)
    readers = [(client, client.call(os.open, "log", os.O_RDONLY)) for client in clients[1:3]]
    generator = random.Random(1)
    size = 0
    for length in (100, 5 * MIB, 1, 7 * KIB, 3 * MIB + 1, 9):
        data = generator.randbytes(length)
        assert clients[0].call(os.write, writer, data) == length
        size += length
        assert clients[3].call(os.path.getsize, "log") == size
        assert readers[0][0].call(os.fstat, readers[0][1]).st_size == size
        for client, reader in readers:
            assert client.call(os.read, reader, 8 * MIB) == data


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR], ids=["read_only", "read_write"])
def test_read_sees_unflushed_overwrites_of_a_preallocated_file(clients, flags):
    writer = clients[0].call(os.open, "file", os.O_WRONLY | os.O_CREAT)
    clients[0].call(os.posix_fallocate, writer, 0, 20 * MIB)
    readers = [(client, client.call(os.open, "file", flags)) for client in clients[1:]]
    for value in range(4):
        for offset in (5, 300 * KIB, 13 * MIB):
            if value > 0:
                clients[0].call(os.pwrite, writer, bytes([value]) * 300 * KIB, offset)
            for client, reader in readers:
                assert client.call(os.pread, reader, 100, offset + 7) == bytes([value]) * 100


@pytest.mark.parametrize("size", [MIB, 5 * MIB])
def test_append_follows_an_unflushed_write_of_another_node(clients, size):
    writer = clients[0].call(os.open, "log", os.O_WRONLY | os.O_CREAT)
    clients[0].call(os.write, writer, b"a" * size)
    appender = clients[2].call(os.open, "log", os.O_WRONLY | os.O_APPEND)
    for expected_offset in (size, 2 * size):
        clients[2].call(os.write, appender, b"b")
        clients[0].call(os.pwrite, writer, b"a" * (size - 1), expected_offset + 1)
    expected = (b"a" * size + b"b") + (b"a" * (size - 1) + b"b") + b"a" * (size - 1)
    assert clients[3].call(read_file, "log") == expected


def read_growing_file(path, size):
    data = bytearray()
    deadline = time.monotonic() + TIMEOUT_SECONDS
    with open(path, "rb", buffering=0) as file:
        while len(data) < size and time.monotonic() < deadline:
            data += file.read(MIB)
    return data


def write_records(index, flags, record_size, record_count):
    with open_descriptor("log", os.O_WRONLY | flags) as descriptor:
        for _ in range(record_count):
            os.write(descriptor, bytes([index + 1]) * record_size)


@pytest.mark.parametrize(
    "writer_count, flags, record_size, record_count",
    [(3, os.O_APPEND, 3001, 700), (1, 0, 6 * MIB + 1, 4)],
    ids=["appends", "large_writes"],
)
def test_follower_reads_no_zeros(clients, writer_count, flags, record_size, record_count):
    clients[0].call(write_file, "log", b"")
    size = writer_count * record_size * record_count
    clients[3].start_call(read_growing_file, "log", size)
    call_concurrently(clients[:writer_count], write_records, flags, record_size, record_count)
    data = clients[3].finish_call()
    assert (len(data), data.count(0)) == (size, 0)
    assert data == clients[2].call(read_file, "log")


def read_last_lines_with_tail(path, line_count):
    command = ["tail", "-f", "-s", "0.02", "-n", "1", path]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as tail:
        try:
            lines = [tail.stdout.readline()]
            write_file("started", b"")
            return lines + [tail.stdout.readline() for _ in range(line_count - 1)]
        finally:
            tail.kill()


def write_after_start(descriptor, data):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not os.path.exists("started") and time.monotonic() < deadline:
        time.sleep(0.01)
    os.write(descriptor, data)


def test_tail_follows_a_log_beyond_its_first_chunk(clients):
    descriptor = clients[0].call(os.open, "log", os.O_WRONLY | os.O_CREAT)
    clients[0].call(os.write, descriptor, b"old\n" * (2 * MIB) + b"first\n")
    clients[2].start_call(read_last_lines_with_tail, "log", 2)
    clients[0].call(write_after_start, descriptor, b"second\n")
    assert clients[2].finish_call() == [b"first\n", b"second\n"]


def create_swmr_file():
    file = h5py.File("scan.h5", "w", libver="latest")
    file.create_dataset(
        "frames", (0, *FRAME_SHAPE), "u2", maxshape=(None, *FRAME_SHAPE), chunks=(1, *FRAME_SHAPE)
    )
    file.swmr_mode = True
    open_hdf5_files.append((file, file["frames"]))


def open_swmr_file():
    file = h5py.File("scan.h5", swmr=True)
    open_hdf5_files.append((file, file["frames"]))


def append_frame(value):
    frames = open_hdf5_files[0][1]
    frames.resize(len(frames) + 1, axis=0)
    frames[-1] = value
    frames.flush()


def read_last_frame_values():
    frames = open_hdf5_files[0][1]
    frames.refresh()
    return np.unique(frames[-1]).tolist()


def test_swmr_reader_gets_each_frame(clients):
    clients[0].call(create_swmr_file)
    clients[2].call(open_swmr_file)
    for value in range(1, 13):
        clients[0].call(append_frame, value)
        assert clients[2].call(read_last_frame_values) == [value]


def preallocate_and_write_slab(index, slab_size):
    with open_descriptor("volume", os.O_RDWR | os.O_CREAT) as descriptor:
        for end_index in range(index + 1, 5):
            os.posix_fallocate(descriptor, 0, end_index * slab_size)
            if end_index == index + 1:
                os.pwrite(descriptor, bytes([index + 1]) * slab_size, index * slab_size)
        os.posix_fallocate(descriptor, 0, 1)


@pytest.mark.sanitizer
def test_concurrent_preallocation_changes_no_byte(clients):
    slab_size = 3 * MIB + 17
    call_concurrently(clients, preallocate_and_write_slab, slab_size)
    expected = b"".join(bytes([index + 1]) * slab_size for index in range(4))
    assert clients[0].call(read_file, "volume") == expected


def test_fallocate_modes(clients):
    expected = bytearray(random.Random(2).randbytes(9 * MIB))
    descriptor = clients[0].call(os.open, "file", os.O_RDWR | os.O_CREAT)
    clients[0].call(os.write, descriptor, expected)
    remote_descriptor = clients[2].call(os.open, "file", os.O_RDONLY)
    readers = [(clients[0], descriptor), (clients[2], remote_descriptor)]
    for mode, offset, length in [
        (KEEP_SIZE, 0, 10 * MIB),
        (KEEP_SIZE | PUNCH_HOLE, 1001, 5 * MIB),
        (0, 8 * MIB, MIB + 5),
        (ZERO_RANGE, 9 * MIB - 7, 4 * KIB),
        (KEEP_SIZE | PUNCH_HOLE, 8 * MIB + 3, 1 << 50),
    ]:
        clients[0].call(allocate_range, descriptor, mode, offset, length)
        if not mode & KEEP_SIZE:
            expected = expected.ljust(offset + length, b"\0")
        if mode & (PUNCH_HOLE | ZERO_RANGE):
            expected[offset:offset + length] = bytes(min(length, len(expected) - offset))
        for client, reader in readers:
            assert client.call(os.pread, reader, 16 * MIB, 0) == expected
    with expect_errno(errno.ENOSPC):
        clients[0].call(os.posix_fallocate, descriptor, 0, 1 << 50)
    with expect_errno(errno.EOPNOTSUPP):
        clients[0].call(allocate_range, descriptor, COLLAPSE_RANGE, 0, 4 * KIB)
    assert clients[1].call(os.path.getsize, "file") == len(expected)
