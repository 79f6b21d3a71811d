"""Large reads of preloaded processes, which copy from the daemon's receive buffers."""

import contextlib
import os
import random
import signal
import time
from pathlib import Path

import pytest

from support.client import Client, call_concurrently
from support.posix import KIB, MIB
from support.system import PRELOAD_PREFIX, wait_until

pytestmark = pytest.mark.sanitizer

FILE_SIZE = 12 * MIB + 777


def make_contents():
    """The second MiB is a hole."""
    contents = bytearray(random.Random(1).randbytes(FILE_SIZE))
    contents[MIB:2 * MIB] = bytes(MIB)
    return bytes(contents)


def start_store_with_file(start_store, memory):
    """The records up to 4 MiB divide blocks, and the later ones fill them."""
    store, contents = start_store(4, "--memory", memory), make_contents()
    with open(store.mounts[1] / "file", "wb", 0) as file:
        file.write(contents[:MIB])
        file.seek(2 * MIB)
        for offset in range(2 * MIB, 4 * MIB, 47008):
            file.write(contents[offset:min(offset + 47008, 4 * MIB)])
        file.write(contents[4 * MIB:])
    return store


def count_kernel_bytes():
    fields = dict(line.split(": ") for line in Path("/proc/self/io").read_text().splitlines())
    return int(fields["rchar"])


def read_random_ranges(seed, count):
    """Returns how many MiB the kernel has read."""
    generator, contents = random.Random(seed), make_contents()
    descriptor = os.open("file", os.O_RDONLY)
    previous_count = count_kernel_bytes()
    for _ in range(count):
        offset = generator.choice([0, generator.randrange(FILE_SIZE)])
        length = generator.choice([128 * KIB, 512 * KIB + 1, 3 * MIB + 5, FILE_SIZE])
        cut = generator.randrange(length)
        buffers = [bytearray(cut), bytearray(length - cut)]
        byte_count = os.preadv(descriptor, buffers, offset)
        is_intact = b"".join(buffers)[:byte_count] == contents[offset:offset + length]
        assert is_intact, (offset, length)
    os.close(descriptor)
    return (count_kernel_bytes() - previous_count) // MIB


def test_large_reads_are_exact_on_each_node(start_store):
    store = start_store_with_file(start_store, "2G")
    for mount in store.mounts:
        with Client(mount, PRELOAD_PREFIX) as client:
            assert client.call(read_random_ranges, 1, 30) == 0


def test_readers_outnumber_the_shared_pages(start_store):
    store = start_store_with_file(start_store, "1200M")
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(Client(store.mounts[0], PRELOAD_PREFIX)) for _ in range(8)]
        kernel_mebibytes = sum(call_concurrently(clients, read_random_ranges, 15))
    # Reads may use the mount only after the expiry of a remainder; see LoanTableTest.
    wait_until(lambda: kernel_mebibytes == 0
               or "has stalled during a large read" in store.read_logs())


def test_stopped_readers_keep_their_bytes_and_block_no_other(start_store):
    store = start_store_with_file(start_store, "1200M")
    with contextlib.ExitStack() as stack:
        other, *readers = [stack.enter_context(Client(store.mounts[0], PRELOAD_PREFIX))
                           for _ in range(5)]
        pids = [reader.call(os.getpid) for reader in readers]
        for seed, reader in enumerate(readers):
            reader.start_call(read_random_ranges, seed, 80)
        for seed in range(3):
            time.sleep(0.1)
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            try:
                other.call(read_random_ranges, seed, 5)
            finally:
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)
        for reader in readers:
            reader.finish_call()
