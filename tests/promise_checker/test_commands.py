"""The three commands on a local file system, which is correct until a test damages it."""

import json
import os
import shutil
import subprocess
import sys
import time

import pytest

from tools.fault_cluster.polling import wait_until
from tools.promise_checker.history import NON_POSIX_MIX_KINDS, Kind, load_history

NODE_COUNT = 2


@pytest.fixture
def start_command(pytestconfig):
    def start(*arguments):
        return subprocess.Popen(
            [sys.executable, "-m", "tools.promise_checker", *map(str, arguments)],
            cwd=pytestconfig.rootpath, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    return start


@pytest.fixture
def record_and_check(start_command, tmp_path):
    def run_on_nodes(command, *options):
        processes = [start_command(command, tmp_path / "store", tmp_path / "logs" / str(node),
                                   "--node", node, "--nodes", NODE_COUNT, *options)
                     for node in range(NODE_COUNT)]
        for process in processes:
            assert (process.communicate()[0], process.returncode) == ("", 0)

    def run(damage_store=lambda store: None, mix="posix", step_count=600):
        run_on_nodes("record", "--mix", mix, "--steps", step_count)
        damage_store(tmp_path / "store")
        run_on_nodes("read-back", "--mix", mix)
        process = start_command("check", tmp_path / "logs")
        return process.communicate()[0], process.returncode
    return run


def test_correct_file_system_passes_with_every_kind_of_operation(record_and_check, tmp_path):
    output, exit_code = record_and_check()
    assert exit_code == 0, output
    history = load_history(tmp_path / "logs")
    kinds = {operation.kind for operation in history if operation.is_acknowledged}
    assert kinds == set(Kind) - NON_POSIX_MIX_KINDS


def test_correct_file_system_passes_with_lock_files_and_unnamed_files(record_and_check, tmp_path):
    output, exit_code = record_and_check(mix="private", step_count=30)
    assert exit_code == 0, output
    history = load_history(tmp_path / "logs")
    assert {operation.kind for operation in history} > NON_POSIX_MIX_KINDS | {Kind.READ_TEMPORARY}


def test_locks_that_do_not_exclude_are_reported(start_command, tmp_path):
    """Each node has its own directory, so each has its own locks."""
    recorders = [start_command("record", tmp_path / f"store{node}", tmp_path / "logs", "--node",
                               node, "--nodes", NODE_COUNT, "--mix", "lock_files")
                 for node in range(NODE_COUNT)]
    try:
        wait_until(lambda: "still held the lock" in
                   start_command("check", tmp_path / "logs").communicate()[0], "tenures overlap")
    finally:
        for recorder in recorders:
            recorder.terminate()
            recorder.communicate()


def test_recorded_status_is_checked_against_an_outage(record_and_check, start_command, tmp_path):
    node = {"rank": 0, "state": "ready", "pid": os.getpid(), "memory_limit_bytes": 1000}
    status = {"state": "ready", "evictions": 0, "under_replicated_shards": 0, "nodes": [node]}
    assert record_and_check(mix="fill", step_count=1)[1] == 0
    sampler = start_command("record-status", tmp_path / "logs", "--node", 0, "--", "echo",
                            json.dumps(status))
    wait_until((tmp_path / "logs/node0.status").exists, "the sampler has started")
    sampler.terminate()
    assert (sampler.communicate()[0], sampler.returncode) == ("", 0)
    process = start_command("check", tmp_path / "logs", "--outage", 0, time.time() - 1000, "inf")
    violations = process.communicate()[0].splitlines()[:-1]
    assert [line.partition(":")[0] for line in violations] == ["status", "memory"]
    assert process.returncode == 1


@pytest.mark.parametrize("mix, subdirectory", [
    *[("posix", name) for name in ["own", "disjoint", "mapped", "appended", "flock", "fcntl",
                                   "exclusive", "replaced", "unlinked"]],
    ("bulk", "bulk"), ("cold", "cold"), ("lock_files", "contended-locks"), ("fill", "new")])
def test_one_damaged_file_is_named(record_and_check, mix, subdirectory):
    targets = []

    def remove_last_byte(store):
        path = max((store / subdirectory).iterdir(), key=os.path.getsize)
        os.truncate(path, path.stat().st_size - 1)
        targets.append(str(path.relative_to(store)))

    output, exit_code = record_and_check(remove_last_byte, mix, 600 if mix == "posix" else 4)
    assert exit_code == 1
    violations = output.splitlines()[:-1]
    assert len(violations) >= NODE_COUNT, output
    assert all(line.startswith(("durability: ", "append: ")) for line in violations)
    assert all(f" of {targets[0]}" in line for line in violations)


@pytest.mark.parametrize("directory, kind", [("listed", Kind.LIST), ("moved/*", Kind.LIST_MOVED)])
def test_lost_entries_are_reported(record_and_check, directory, kind):
    def remove_entries(store):
        for path in list(store.glob(directory)):
            shutil.rmtree(path)
            path.mkdir()

    output, exit_code = record_and_check(remove_entries)
    assert exit_code == 1
    assert f"durability: {kind} of " in output


def test_log_without_a_complete_record_fails(start_command, tmp_path):
    (tmp_path / "node0-worker0.jsonl").write_text('{"node":0,"wor')
    process = start_command("check", tmp_path)
    assert "no acknowledged write" in process.communicate()[0]
    assert process.returncode == 1
