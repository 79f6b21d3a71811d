"""Link counts through the failure of a node."""

import os
import threading

import pytest

from support.posix import run_in_parallel
from support.system import wait_until

WORKER_COUNT = 6
ROUNDS_AROUND_THE_FAULT = 60


@pytest.mark.parametrize("is_killed", [True, False], ids=["kill", "pause"])
def test_every_link_unlink_and_rename_counts_once(start_store, is_killed):
    store = start_store(4)
    round_counts = [0] * WORKER_COUNT
    is_finished = threading.Event()
    (store.mounts[1] / "shared").write_text("data")

    def change_links(index):
        mount = store.mounts[1 + index % 3]
        own = mount / f"own{index}"
        own.touch()
        while not is_finished.is_set():
            first, second = (mount / f"{name}{index}.{round_counts[index]}" for name in "ab")
            os.link(own, first)
            os.link(mount / "shared", second)
            assert own.stat().st_nlink == 2
            second.rename(first)
            assert own.stat().st_nlink == 1
            if round_counts[index] % 2 == 1:
                first.unlink()
            round_counts[index] += 1

    def wait_for_rounds():
        expected = sum(round_counts) + ROUNDS_AROUND_THE_FAULT
        wait_until(lambda: sum(round_counts) >= expected or is_finished.is_set(), 120)

    def inject_fault():
        wait_for_rounds()
        (store.kill_node if is_killed else store.pause_node)(0)
        store.wait_until_protected(3)
        wait_for_rounds()
        if not is_killed:
            store.resume_node(0)

    def run_task(index):
        try:
            change_links(index) if index < WORKER_COUNT else inject_fault()
        finally:
            is_finished.set()

    run_in_parallel(run_task, range(WORKER_COUNT + 1))
    kept_count = sum((count + 1) // 2 for count in round_counts)
    assert (store.mounts[2] / "shared").stat().st_nlink == 1 + kept_count
    assert len(os.listdir(store.mounts[3])) == 1 + WORKER_COUNT + kept_count
