"""A scan of numbered files is predicted, and reads their current contents."""

import os
import subprocess
import sys
import time

import pytest

from preload import scan_program
from preload.scan_program import FILE_COUNT, PAUSE_INDEX, get_name, make_contents
from support.client import Client
from support.preload import run_without_daemon
from support.system import PRELOAD_PREFIX, wait_until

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
