"""The three commands on a local file system, which is correct until a test damages it."""

import os
import shutil
import subprocess
import sys

import pytest

from tools.promise_checker.history import Kind, load_history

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
    assert {operation.kind for operation in history if operation.is_acknowledged} == set(Kind)


@pytest.mark.parametrize("mix, subdirectory", [
    *[("posix", name) for name in ["own", "disjoint", "mapped", "appended", "flock", "fcntl",
                                   "exclusive", "replaced", "unlinked"]],
    ("bulk", "bulk"), ("fill", "new")])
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
