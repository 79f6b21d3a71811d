"""Faults during writes of preloaded processes that have several pieces in flight."""

import itertools
import os
import random
import time

import pytest

from support.client import Client
from support.posix import MIB
from support.system import PRELOAD_PREFIX, wait_until

RECORD_SIZE = 5 * MIB + 12345


def make_record():
    """It has no zeros, so a hole differs from it."""
    return random.Random(1).randbytes(RECORD_SIZE).replace(b"\0", b"x")


def write_records(name, count):
    descriptor, record = os.open(name, os.O_WRONLY), make_record()
    for _ in range(count):
        assert os.write(descriptor, record) == RECORD_SIZE
    os.close(descriptor)


def start_writing(client, path, count):
    client.start_call(write_records, path.name, count)
    wait_until(lambda: path.stat().st_size > 0, poll_seconds=0.001)


def check_prefix(path):
    """Returns the size of a file that must consist of records, of which the last may be cut."""
    record, size = make_record(), 0
    with open(path, "rb") as file:
        for index in itertools.count():
            data = file.read(RECORD_SIZE)
            is_intact = record.startswith(data)
            assert is_intact, index
            size += len(data)
            if len(data) < RECORD_SIZE:
                return size


@pytest.mark.parametrize("killed_rank", [1, 2])
def test_writes_survive_the_death_of_another_node(start_store, killed_rank):
    store = start_store(4, "--memory", "2G")
    (store.mounts[0] / "file").touch()
    with Client(store.mounts[0], PRELOAD_PREFIX) as client:
        start_writing(client, store.mounts[3] / "file", 30)
        store.kill_node(killed_rank)
        client.finish_call()
    assert check_prefix(store.mounts[3] / "file") == 30 * RECORD_SIZE


def test_killed_process_leaves_a_prefix(start_store):
    store = start_store(3, "--memory", "2G")
    for index in range(5):
        path = store.mounts[1] / f"file{index}"
        path.touch()
        with Client(store.mounts[0], PRELOAD_PREFIX) as client:
            start_writing(client, path, 30)
            time.sleep(index / 1000)
            client.kill_process()
        assert check_prefix(path) > 0
        path.unlink()


def test_dead_node_leaves_a_prefix(start_store):
    store = start_store(3, "--memory", "2G")
    path = store.mounts[1] / "file"
    path.touch()
    with Client(store.mounts[0], PRELOAD_PREFIX) as client:
        start_writing(client, path, 30)
        store.kill_node(0)
    assert check_prefix(path) > 0
