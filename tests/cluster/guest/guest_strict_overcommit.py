"""With vm.overcommit_memory=2, allocations fail once all processes have reached CommitLimit."""

import contextlib
import mmap
import os
import re
from pathlib import Path

import pytest

from support.client import Client
from support.system import PRELOAD_PREFIX

MIB = 1 << 20
LARGE_FILE_COUNT = 26
SMALL_FILE_COUNT = 100


@pytest.fixture(scope="module", autouse=True)
def commit_limit():
    Path("/proc/sys/vm/overcommit_ratio").write_text("90")
    Path("/proc/sys/vm/overcommit_memory").write_text("2")
    return int(re.findall(r"CommitLimit: *(\d+)", Path("/proc/meminfo").read_text())[0]) << 10


def copy_files_at_commit_limit(writer_mount, reader_mount):
    """Returns the number of files that have the written bytes."""
    data = memoryview(os.urandom(4 * MIB))
    buffer = memoryview(bytearray(len(data)))
    sizes = [len(data)] * LARGE_FILE_COUNT + [5000] * SMALL_FILE_COUNT
    equal_count = 0
    with contextlib.ExitStack() as mappings:
        with mmap.mmap(-1, 4 * MIB, mmap.MAP_PRIVATE):  # Is left to the interpreter.
            for size in (64 * MIB, MIB):
                with contextlib.suppress(OSError):
                    while True:
                        mappings.enter_context(mmap.mmap(-1, size, mmap.MAP_PRIVATE))
        for index, size in enumerate(sizes):
            with open(f"{writer_mount}/{index}", "wb", buffering=0) as file:
                assert file.write(data[:size]) == size
        for index, size in enumerate(sizes):
            with open(f"{reader_mount}/{index}", "rb", buffering=0) as file:
                equal_count += file.readinto(buffer) == size and buffer[:size] == data[:size]
    return equal_count


def test_store_fills_and_spills_after_a_worker_has_reached_the_limit(start_store, tmp_path):
    store = start_store(2, "--memory", "128M")
    variables = [f"MAYFLY_ROOT={store.mounts[1]}", f"PYTHONPATH={Path(__file__).parent}"]
    with Client(tmp_path, ["env", *variables, *PRELOAD_PREFIX]) as client:
        equal_count = client.call(copy_files_at_commit_limit, *store.mounts)
    assert equal_count == LARGE_FILE_COUNT + SMALL_FILE_COUNT
    store.wait_until_protected(2)
    assert "CommitLimit" not in store.read_logs()


def test_percentage_refers_to_the_limit(start_store, commit_limit):
    store = start_store(2, "--memory", "25%")
    assert store.get_node(0)["memory_limit_bytes"] == pytest.approx(commit_limit / 8, abs=MIB)


def test_bring_up_refuses_memory_beyond_the_limit(store, commit_limit):
    result = store.run_cli("up", *store.get_options(2), "--memory", commit_limit // 2,
                           expected_code=1)
    assert "vm.overcommit_memory is 2" in result.stderr
