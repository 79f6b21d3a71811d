"""Resource limits and hung logs affect all daemons at once, so they must stop none of them."""

import contextlib
import os
import pwd
import re
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.store import Store, wait_for_exit
from support.system import REPOSITORY_DIRECTORY, find_processes, wait_until
from support.unprivileged import copy_programs, get_unprivileged_prefix
from tools.fault_cluster.disk import Disk

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="other users and loop devices need root")


@pytest.fixture
def log_disk(store, tmp_path):
    with contextlib.closing(Disk(tmp_path / "log-disk", 16 << 20)) as disk:
        yield disk
        disk.unblock_writes()


@needs_root
def test_job_completes_although_the_store_can_start_no_thread(tmp_path, monkeypatch):
    user = pwd.getpwnam("nobody")
    script = """echo started; until [ -e "$0/proceed" ]; do sleep 0.1; done
        cd "$MAYFLY_ROOT" && for index in $(seq 50); do echo $index > $index; done"""
    with tempfile.TemporaryDirectory() as name, Store(Path(name) / "store") as store:
        directory = Path(name)
        copy_programs(directory, "mayfly", monkeypatch)
        for path in [directory, store.directory]:
            os.chown(path, user.pw_uid, user.pw_gid)
        store.command_prefix = get_unprivileged_prefix(user, tmp_path)
        job = store.spawn_cli("run", *store.get_options(3), "--stage-out", "/", directory / "out",
                              "--", "sh", "-c", script, directory, cwd=directory)
        assert job.stdout.readline() == "started\n"
        for node in store.get_status()["nodes"]:
            subprocess.run(["prlimit", "--nproc=1", f"--pid={node['pid']}"], user=user.pw_uid,
                           group=user.pw_gid, check=True)
        (directory / "proceed").touch()
        wait_for_exit(job)
        for index in range(1, 51):
            assert (directory / f"out/{index}").read_text() == f"{index}\n"


def test_result_above_the_file_size_limit_fails_alone(store, tmp_path):
    (tmp_path / "in").mkdir()
    (tmp_path / "in/large").write_bytes(b"x" * (40 << 20))
    script = 'cd "$MAYFLY_ROOT" && mkdir out && mv in/large out && echo data > out/small'
    result = store.run_job(
        3, "--memory=96M", "--disk=0", "--staging=blocking", "--archive-timeout=2s",
        "--io-timeout=10s", "--stage-in", tmp_path / "in", "/in", "--stage-out", "/out",
        tmp_path / "out", "--", "sh", "-c", script, expected_code=123,
        command_prefix=["prlimit", f"--fsize={32 << 20}", "--core=0"])
    assert "has died" not in store.read_logs()
    assert "File too large" in result.stderr
    assert (tmp_path / "out/small").read_text() == "data\n"


def test_address_space_limit_below_the_memory_is_refused(store):
    result = store.run_cli("up", *store.get_options(2), "--memory=4G", expected_code=1,
                           command_prefix=["prlimit", f"--as={3 << 30}"])
    assert "ulimit -v allows 3072 MiB, but --memory is 4096 MiB" in result.stderr


@pytest.mark.parametrize("resource", ["as", "data"])
def test_address_space_limit_must_allow_for_released_pages(store, resource):
    result = store.run_cli("up", *store.get_options(2), "--memory=4G", expected_code=1,
                           command_prefix=["prlimit", f"--{resource}={12 << 30}"])
    assert "allows 12288 MiB, but --memory is 4096 MiB" in result.stderr


@pytest.mark.parametrize("resource", ["as", "data"])
def test_lowest_accepted_address_space_limit_kills_no_daemon(store, tmp_path, resource):
    options = ["--memory=256M", "--disk=256M"]
    result = store.run_cli("up", *store.get_options(2), *options, expected_code=1,
                           command_prefix=["prlimit", f"--{resource}={500 << 20}"])
    limit = (256 + int(re.search(r"need (\d+) MiB more", result.stderr)[1])) << 20
    script = "for name in $(seq 30); do head -c 8M /dev/urandom > $MAYFLY_ROOT/$name & done; wait"
    store.run_job(2, *options, "--stage-out", "/", tmp_path / "out", "--", "sh", "-c", script,
                  command_prefix=["prlimit", f"--{resource}={limit}"])
    assert [path.stat().st_size for path in (tmp_path / "out").iterdir()] == [8 << 20] * 30


def test_high_stack_limit_needs_no_address_space_and_reaches_the_command(store):
    result = store.run_job(2, "--memory=256M", "--", "sh", "-c", "ulimit -s",
                           command_prefix=["prlimit", f"--stack={1 << 30}:", f"--as={8 << 30}"])
    assert result.stdout.split() == [str(1 << 20)]


@needs_root
def test_failover_does_not_wait_for_a_hung_log(store, log_disk):
    store.start(4, "--log-dir", log_disk.directory)
    (store.mounts[0] / "file").write_text("data")
    log_disk.block_writes()
    store.kill_node(3)
    store.wait_until_protected(3)
    store.kill_node(2)  # One of its threads is now blocked in the kernel.
    store.wait_until_protected(2)
    assert (store.mounts[1] / "file").read_text() == "data"
    log_disk.unblock_writes()
    wait_until(lambda: "node 2 is evicted" in (log_disk.directory / "node-0.log").read_text())


@needs_root
def test_bring_up_with_a_hung_log_fails_and_later_cleans_up(store, log_disk):
    log_disk.block_writes()
    result = store.run_cli("up", *store.get_options(2), "--log-dir", log_disk.directory,
                           "--deadline=1s", expected_code=1, timeout=40)
    assert "--log-dir" in result.stderr
    log_disk.unblock_writes()
    store.assert_nothing_left(timeout_seconds=60)


def test_up_that_cannot_print_leaves_no_store(store):
    with open("/dev/full", "w") as output:
        store.run_cli("up", *store.get_options(2), stdout=output, expected_code=1)
    store.assert_nothing_left(timeout_seconds=30)


def test_sigpipe_does_not_kill_run(store, tmp_path):
    script = 'echo started; until [ -e "$0" ]; do sleep 0.1; done; echo data > "$MAYFLY_ROOT/file"'
    job = store.spawn_cli("run", *store.get_options(2), "--stage-out", "/", tmp_path / "out", "--",
                          "sh", "-c", script, tmp_path / "proceed")
    assert job.stdout.readline() == "started\n"
    job.stderr.close()
    job.send_signal(signal.SIGPIPE)  # As any message to the closed pipe does.
    (tmp_path / "proceed").touch()
    assert job.wait(60) == 0
    assert (tmp_path / "out/file").read_text() == "data\n"
    assert not find_processes(store.directory)


def test_documented_limit_on_open_files_suffices(store):
    manual = (REPOSITORY_DIRECTORY / "docs/sizing.md").read_text()
    factor, base = map(int, re.search(r"(\d+) for each node of the store, plus (\d+)",
                                      manual).groups())
    store.run_cli("up", *store.get_options(4), "--threads=1",
                  command_prefix=["prlimit", f"--nofile={4 * factor + base}"])


@needs_root
def test_bring_up_with_a_hung_disk_fails_soon_after_the_deadline(store, log_disk):
    log_disk.block_writes()
    process = store.spawn_cli("up", *store.get_options(2), "--disk-dir", log_disk.directory,
                              "--deadline=5s")
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(15)
    exit_code = process.poll()
    log_disk.unblock_writes()
    process.wait(60)
    assert exit_code == 1
