"""Sizes at which 32-bit counters and unpaged messages have broken other file systems."""

import os

import numpy as np
import pytest

from support.client import call_concurrently, read_file, write_file

pytest_plugins = ["application_fixtures"]

GIB = 1 << 30
ENTRY_COUNT = 1_000_000

# Linux transfers at most this much in one system call.
MAXIMUM_TRANSFER_SIZE = 2 * GIB - os.sysconf("SC_PAGE_SIZE")


def test_offsets_past_4_gib(application_store, clients, tmp_path):
    writer, reader = clients[:2]
    records = {offset: b"offset %d" % offset for offset in (0, 2 * GIB - 5, 4 * GIB - 5, 5 * GIB)}
    writer.call(write_file, "sparse", b"")
    for offset, record in records.items():
        writer.call(write_file, "sparse", record, "r+b", offset)
    writer.call(os.truncate, "sparse", 6 * GIB)
    writer.call(write_file, "sparse", b"appended", "ab")
    records |= {GIB: bytes(100), 6 * GIB: b"appended"}

    application_store.run_cli("stage-out", "/", tmp_path / "archive")
    for path in ("sparse", tmp_path / "archive/sparse"):
        assert reader.call(os.path.getsize, path) == 6 * GIB + len(b"appended")
        for offset, record in records.items():
            assert reader.call(read_file, path, offset, len(record)) == record


def write_word_indices(path):
    with open(path, "wb", buffering=0) as file:
        return file.write(np.arange(2 * GIB // 8, dtype=np.int64))


def verify_word_indices(path):
    """Returns the number of bytes that one read has returned."""
    with open(path, "rb", buffering=0) as file:
        words = np.frombuffer(file.read(2 * GIB), np.int64)
    start = 0
    for part in np.array_split(words, 256):
        assert np.array_equal(part, np.arange(start, start + len(part))), f"from word {start}"
        start += len(part)
    return words.nbytes


@pytest.mark.parametrize("store_options", [["--disk", "2G"]], ids=["large"])
@pytest.mark.parametrize("client_layout", ["fuse", "preload"])
def test_single_2_gib_write_and_read(clients):
    """UnifyFS 752: a large transfer reads back with zeros near 1 GiB and 2 GiB."""
    writer, reader = clients[:2]
    written_size = writer.call(write_word_indices, "large")
    assert written_size >= MAXIMUM_TRANSFER_SIZE
    assert reader.call(os.path.getsize, "large") == written_size
    assert reader.call(verify_word_indices, "large") >= MAXIMUM_TRANSFER_SIZE


def create_entries(client_index, client_count):
    for index in range(client_index, ENTRY_COUNT, client_count):
        os.close(os.open(str(index), os.O_WRONLY | os.O_CREAT))


@pytest.mark.parametrize("store_options", [["--memory", "1G"]], ids=["large"])
@pytest.mark.parametrize("client_layout", ["preload"])  # One layout, since each takes minutes.
@pytest.mark.timeout(1800)  # It takes 420 s beside the other tests.
def test_directory_of_a_million_entries(clients):
    call_concurrently(clients, create_entries, len(clients))
    indices = sorted(map(int, clients[0].call(os.listdir)))
    assert np.array_equal(indices, np.arange(ENTRY_COUNT))
