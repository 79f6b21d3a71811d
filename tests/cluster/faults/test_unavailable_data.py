"""Open bugs that follow the loss of nodes. See journal/bugs."""

import contextlib
import errno
import os
import signal
import time

import pytest

from support.client import Client, read_file
from support.expected_failures import require_success
from support.posix import MIB, run_in_parallel
from support.preload import FAST_PATH_PREFIX
from support.system import pause_process, signal_processes, wait_until

IO_TIMEOUT_SECONDS = 2


def expect_failure(reason):
    """Not strict, because leases and timeouts decide the outcome."""
    return pytest.mark.xfail(strict=False, raises=AssertionError, reason=reason)


def get_lookup_errno(path):
    try:
        os.stat(path)
    except OSError as error:
        return error.errno
    return 0


@expect_failure("each call to an unavailable shard waits for its own --io-timeout")
def test_lookups_of_an_unavailable_name_share_one_timeout(start_store):
    with require_success():
        store = start_store(5, "--memory", "128M", "--io-timeout", f"{IO_TIMEOUT_SECONDS}s")
        pids = [store.get_node(rank)["pid"] for rank in (3, 4)]
    with contextlib.ExitStack() as pauses:
        with require_success():
            signal_processes(pids, signal.SIGSTOP)  # Before either one's shards are re-protected.
            for pid in pids:
                pauses.enter_context(pause_process(pid))
            wait_until(lambda: store.get_status()["unavailable_shards"], 90)
        paths = (store.mounts[0] / str(index) for index in range(1000))
        path = next(path for path in paths if get_lookup_errno(path) == errno.EIO)
        start_time = time.monotonic()
        run_in_parallel(get_lookup_errno, [path] * 3)
        assert time.monotonic() - start_time < 2 * IO_TIMEOUT_SECONDS


def test_store_survives_a_chassis_across_two_default_blocks(start_store):
    with require_success():
        store = start_store(9, "--memory", "128M")
        store.kill_node(5)
        store.wait_until_protected(8)
        pids = [node["pid"] for node in store.get_status()["nodes"][7:]]
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            signal_processes(pids, signal_number)

        def get_settled_status():
            status = store.get_status()
            ready_count = [node["state"] for node in status["nodes"]].count("ready")
            is_protected = (status["state"], ready_count) == ("ready", 6)
            return status if is_protected or status["unavailable_shards"] else None

        status = wait_until(get_settled_status, 90)
    assert status["unavailable_shards"] == 0


@expect_failure("the read mount keeps a closed file's handle for 60 s")
def test_closed_files_of_a_silent_node_return_their_space(start_store):
    names = [str(index) for index in range(16)]
    with require_success():
        store = start_store(4)
        for name in names:
            (store.mounts[0] / name).write_bytes(b"x" * MIB)
        with Client(store.mounts[3], FAST_PATH_PREFIX) as reader:
            for name in names:
                assert reader.call(read_file, name, 0, 1) == b"x"
        time.sleep(3)  # The grant of a file that is no longer open ends after 1 s.

    def has_free_space():
        return sum(node["used_bytes"] for node in store.get_status()["nodes"][:3]) < MIB

    with pause_process(store.get_node(3)["pid"]):
        with require_success():
            store.wait_until_protected(3)
        for name in names:
            (store.mounts[0] / name).unlink()
        wait_until(has_free_space, 5)


@expect_failure("a silent domain keeps a vote, so no other domain has a majority")
def test_store_survives_a_second_domain_loss_after_a_silent_one(start_store):
    with require_success():
        store = start_store(9, "--memory", "128M", "--failure-domain", "ranks:3")
        pids = [node["pid"] for node in store.get_status()["nodes"]]
    with contextlib.ExitStack() as pauses:
        with require_success():
            for pid in pids[6:]:
                pauses.enter_context(pause_process(pid))
            store.wait_until_protected(6)
            epoch = store.get_status()["epoch"]
        signal_processes(pids[3:6], signal.SIGKILL)
        wait_until(lambda: store.get_status()["epoch"] > epoch, 6)
