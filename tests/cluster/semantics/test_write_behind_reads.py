"""With --write-behind, a read must not hold memory credit while it waits for deferred writes."""

import contextlib
import mmap
import os
import random
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.client import Client, call_concurrently
from support.posix import MIB
from support.system import PRELOAD_PREFIX

FILE_SIZE = 5 * MIB
WRITER_COUNT = 3
READER_COUNT = 12
ROUND_COUNT = 25
LARGE_FILE_MIB = 96
READER_THREAD_COUNT = 64


def access_file(client_index, uses_mapping):
    """All writes store the same byte, so each read has one expected result."""
    generator, expected_contents = random.Random(client_index), b"x" * FILE_SIZE
    for _ in range(ROUND_COUNT):
        with open("file", "r+b" if client_index < WRITER_COUNT else "rb", 0) as file:
            if client_index < WRITER_COUNT:
                for length in (7, MIB, 2 * MIB):
                    os.pwrite(file.fileno(), b"x" * length, generator.randrange(2 * MIB))
            elif uses_mapping:
                with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
                    is_intact = mapping[:] == expected_contents
                assert is_intact
            else:
                is_intact = os.pread(file.fileno(), FILE_SIZE, 0) == expected_contents
                assert is_intact


@pytest.mark.parametrize("memory, prefix, uses_mapping", [
    ("256M", (), False), ("256M", (), True), ("1200M", PRELOAD_PREFIX, False),
], ids=["fuse", "mapping", "preload"])
def test_reads_and_deferred_writes_of_one_file_finish(start_store, memory, prefix, uses_mapping):
    store = start_store(3, "--memory", memory, "--write-behind")
    (store.mounts[0] / "file").write_bytes(b"x" * FILE_SIZE)
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(Client(store.mounts[0], prefix))
                   for _ in range(WRITER_COUNT + READER_COUNT)]
        call_concurrently(clients, access_file, uses_mapping)


def access_large_file(client_index):
    def access_blocks(thread_index):
        generator = random.Random(client_index * READER_THREAD_COUNT + thread_index)
        with open("file", "r+b" if thread_index == 0 else "rb", 0) as file:
            for _ in range(40 if thread_index == 0 else 6):
                offset = generator.randrange(LARGE_FILE_MIB) * MIB
                if thread_index == 0:
                    os.pwrite(file.fileno(), b"x" * MIB, offset)
                else:
                    assert os.pread(file.fileno(), MIB, offset).count(b"x") == MIB

    with open("file", "r+b"), ThreadPoolExecutor(READER_THREAD_COUNT) as pool:
        list(pool.map(access_blocks, range(READER_THREAD_COUNT)))


def test_reads_that_wait_for_deferred_writes_stay_within_memory(start_store):
    memory_bytes = 256 * MIB
    store = start_store(3, "--memory", memory_bytes, "--write-behind")
    (store.mounts[0] / "file").write_bytes(b"x" * LARGE_FILE_MIB * MIB)
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(Client(store.mounts[0])) for _ in range(READER_COUNT)]
        call_concurrently(clients, access_large_file)
    status = Path(f"/proc/{store.get_node(0)['pid']}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) * 1024 <= memory_bytes
