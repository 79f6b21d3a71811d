"""A scan of numbered files is predicted, and reads their current contents."""

import os
import subprocess
import sys
import time

import pytest

from preload import scan_program
from preload.scan_program import FILE_COUNT, FILE_SIZE, PAUSE_INDEX, get_name, make_contents
from support.client import Client
from support.preload import run_without_daemon
from support.system import PRELOAD_PREFIX, pause_process, wait_until

MEMORY_OPTION = ("--memory", "1G")  # Nodes of up to 512 MiB do not prefetch.
NEW_SEED = 1000


def write_files(directory):
    directory.mkdir()
    for index in range(FILE_COUNT):
        (directory / get_name(index)).write_bytes(make_contents(index))


def start_scan(directory, prefix):
    """Returns the process once it has paused."""
    process = subprocess.Popen([*prefix, sys.executable, scan_program.__file__, directory],
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert process.stdout.readline() == "paused\n"
    return process


def finish_scan(store, process, line=""):
    process.communicate(line, timeout=60)
    assert process.returncode == 0
    wait_until(lambda: store.get_node(0)["prefetch_hits"] > FILE_COUNT / 2)


@pytest.mark.parametrize("prefix", [PRELOAD_PREFIX, ()], ids=["preload", "mount"])
def test_scan_is_predicted_and_sees_a_file_that_was_rewritten_ahead_of_it(start_store, prefix):
    store = start_store(3, *MEMORY_OPTION)
    write_files(store.mounts[1] / "scan")
    process = start_scan(store.mounts[0] / "scan", prefix)
    (store.mounts[1] / "scan" / get_name(PAUSE_INDEX + 1)).write_bytes(make_contents(NEW_SEED))
    finish_scan(store, process, f"{NEW_SEED}\n")


def test_scan_outlasts_a_killed_node(start_store):
    store = start_store(3, *MEMORY_OPTION)
    write_files(store.mounts[1] / "scan")
    process = start_scan(store.mounts[0] / "scan", PRELOAD_PREFIX)
    store.kill_node(2)
    finish_scan(store, process)


def test_scan_of_an_overlapped_stage_in_reads_the_input(store, tmp_path):
    write_files(tmp_path / "input")
    store.run_job(3, *MEMORY_OPTION, "--archive-bandwidth", "30MB/s", "--stage-in",
                  tmp_path / "input", "/input", "--", "sh", "-c",
                  f'{sys.executable} {scan_program.__file__} "$MAYFLY_ROOT/input" < /dev/null')


def read_next_file(indexes):
    index = next(indexes)
    descriptor = os.open(f"scan/{get_name(index)}", os.O_RDONLY)
    assert os.pread(descriptor, 4096, 0) == make_contents(index)[:4096]
    os.close(descriptor)


def scan_until_no_request_is_needed(daemon_pid):
    indexes = iter(range(FILE_COUNT))
    for _ in range(PAUSE_INDEX):
        read_next_file(indexes)
    time.sleep(1)  # The predictions arrive.
    run_without_daemon(daemon_pid, read_next_file, indexes)


def test_first_open_of_a_predicted_file_sends_no_request(start_store):
    store = start_store(3, *MEMORY_OPTION)
    write_files(store.mounts[1] / "scan")
    with Client(store.mounts[0], PRELOAD_PREFIX) as client:
        client.call(scan_until_no_request_is_needed, store.get_node(0)["pid"])


def open_and_read_files():
    descriptors = []
    for index in range(FILE_COUNT):
        descriptors.append(os.open(f"scan/{get_name(index)}", os.O_RDONLY))
        os.read(descriptors[-1], 4096)
        time.sleep(0.002)  # The predictions arrive.
    return descriptors


def test_predicted_files_stay_open_through_an_eviction_and_their_unlink(start_store):
    store = start_store(4, *MEMORY_OPTION)
    write_files(store.mounts[0] / "scan")
    with Client(store.mounts[3], PRELOAD_PREFIX) as client:
        descriptors = client.call(open_and_read_files)
        wait_until(lambda: store.get_node(3)["prefetch_hits"] > 0)
        time.sleep(3)  # The node releases the reader grants that no handle uses.
        with pause_process(store.get_node(3)["pid"]):
            store.wait_until_protected(3)
            for index in range(FILE_COUNT):
                (store.mounts[0] / "scan" / get_name(index)).unlink()
            time.sleep(1)  # The primaries free the files that have no user.
        for index, descriptor in enumerate(descriptors):
            is_intact = client.call(os.pread, descriptor, FILE_SIZE, 0) == make_contents(index)
            assert is_intact, index


def test_pause_returns_while_the_daemon_calls_its_own_mount(start_store):
    """Some of the pauses meet the listing that gives the kernel the predicted names."""
    store = start_store(3, *MEMORY_OPTION)
    pid = store.get_node(0)["pid"]
    for index in range(3):
        write_files(store.mounts[1] / f"scan{index}")
        process = start_scan(store.mounts[0] / f"scan{index}", PRELOAD_PREFIX)
        process.stdin.close()
        while process.poll() is None:
            with pause_process(pid):
                pass
            time.sleep(0.0005)
        process.stdout.close()
        assert process.returncode == 0
