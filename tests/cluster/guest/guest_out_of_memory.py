"""Workers exceed the memory limit of a job in which each daemon is larger than any worker."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest

from support.store import wait_for_exit
from support.system import wait_until
from tools.fault_cluster.cgroup import MemoryCgroup

LIMIT_BYTES = 480 << 20
FILE_COUNT = 10
FILE_BYTES = 8 << 20
WRITE_RESULTS = f"""mkdir $MAYFLY_ROOT/results && for index in $(seq {FILE_COUNT}); do
    dd if=/dev/zero of=$MAYFLY_ROOT/results/$index bs={FILE_BYTES} count=1 status=none; done"""
# Holds 16 times 32 MiB. Each dd blocks on its pipe until the kernel has killed one of them.
EXCEED_MEMORY = """for index in $(seq 16); do
    { dd if=/dev/zero bs=32M count=1 status=none || touch killed; } |
        until [ -e killed ]; do sleep 1; done &
    done; wait"""


@pytest.fixture
def cgroup():
    with contextlib.closing(MemoryCgroup(LIMIT_BYTES)) as new_cgroup:
        yield new_cgroup


@pytest.fixture
def start_job(cgroup, store, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return lambda script: store.spawn_cli(
        "run", *store.get_options(2), "--disk", "0", "--stage-out", "/results", "archive",
        "--", "sh", "-c", f"{WRITE_RESULTS}; {script}", command_prefix=cgroup.get_command_prefix())


def assert_only_workers_were_killed(job, cgroup):
    output = wait_for_exit(job, timeout=300)
    assert cgroup.get_oom_kill_count() > 0
    assert "(mayfly" not in subprocess.check_output(["dmesg"], text=True), output.stderr
    assert [path.stat().st_size for path in Path("archive").iterdir()] == [FILE_BYTES] * FILE_COUNT


def test_children_of_the_command(start_job, cgroup):
    assert_only_workers_were_killed(start_job(EXCEED_MEMORY), cgroup)


def test_task_that_the_scheduler_starts(start_job, cgroup, monkeypatch):
    monkeypatch.setenv("SLURM_JOB_ID", "7")
    job = start_job("touch written; until [ -e finished ]; do sleep 1; done")
    wait_until(lambda: os.path.exists("written"), 200)
    subprocess.run([*cgroup.get_command_prefix(), "sh", "-c", EXCEED_MEMORY], timeout=200)
    Path("finished").touch()
    assert_only_workers_were_killed(job, cgroup)
