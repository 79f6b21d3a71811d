"""What `mayfly status` shows of transfers, which a bandwidth limit keeps running."""

import json
import re

import pytest

from support.staging import write_files
from support.system import wait_until

MIB = 2**20
SLOW_ARCHIVE = ("--archive-bandwidth", "4M")
FILES = {f"file{index}": MIB for index in range(64)}
TIME_LEFT = r"0:0\d:\d\d left"


def start_job(store, *options):
    job = store.spawn_cli("run", *store.get_options(2), *options, "--", "sh", "-c",
                          "echo started; exec sleep 600")
    assert job.stdout.readline() == "started\n"
    store.mounts = store.get_mounts()


def wait_for_line(store, pattern, *options):
    wait_until(lambda: re.search(pattern, store.run_cli("status", *options).stdout, re.MULTILINE))


def get_backlog(store):
    return json.loads(store.run_cli("status", "--backlog", "--json").stdout)["backlog"]


def test_overlapped_stage_in_has_its_size_and_time_left(store, tmp_path):
    write_files(tmp_path / "input", FILES)
    start_job(store, *SLOW_ARCHIVE, "--staging", "overlapped", "--stage-in", tmp_path / "input",
              "/in")
    wait_for_line(store, rf"^staging: stage-in: .* of 64\.0 MiB, .*/s, {TIME_LEFT}$")
    (transfer,) = store.get_status()["staging"]
    assert (transfer["kind"], transfer["path"]) == ("stage-in", None)
    assert 0 < transfer["copied_bytes"] < 64 * MIB and transfer["remaining_seconds"] > 0


def test_finished_stage_in_is_not_listed(store, tmp_path):
    write_files(tmp_path / "input", FILES)
    start_job(store, "--staging", "overlapped", "--stage-in", tmp_path / "input", "/in")
    wait_until(lambda: store.get_status()["staging"] == [] and sum(
        node["staged_in_bytes"] for node in store.get_status()["nodes"]) == 64 * MIB)


def test_stage_out_command_has_its_file_count_and_time_left(store, tmp_path):
    store.start(2, *SLOW_ARCHIVE)
    write_files(store.mounts[0] / "out", FILES)
    assert store.get_status()["staging"] == []
    assert "--backlog needs" in store.run_cli("status", "--backlog", expected_code=None).stderr
    command = store.spawn_cli("stage-out", "/out", tmp_path / "archive")
    wait_for_line(store, rf'^staging: stage-out "/out": \d+ of 64 files, .*, {TIME_LEFT}$')
    command.terminate()
    wait_until(lambda: store.get_status()["staging"] == [])


@pytest.mark.parametrize("staging, closed_file_count", [("blocking", 3), ("overlapped", 0)])
def test_backlog_has_the_results_without_a_copy(store, tmp_path, staging, closed_file_count):
    start_job(store, "--staging", staging, "--stage-out", "/out", tmp_path / "archive",
              "--exclude", "*.scratch")
    assert set(get_backlog(store).values()) == {0}
    directory = write_files(store.mounts[0] / "out",
                            dict.fromkeys(["a", "b", "nested/c", "excluded.scratch"], 1000))
    with open(directory / "open", "wb", buffering=0) as file:
        file.write(b"data")
        expected = dict(closed_files=closed_file_count, closed_bytes=1000 * closed_file_count,
                        open_files=1, failures=0)
        wait_until(lambda: get_backlog(store) == expected)


def test_backlog_has_the_time_left_during_a_background_pass(store, tmp_path):
    start_job(store, *SLOW_ARCHIVE, "--staging", "overlapped", "--stage-out", "/out",
              tmp_path / "archive")
    write_files(store.mounts[0] / "out", {name: FILES[name] for name in list(FILES)[:16]})
    wait_for_line(store, r'^staging: background stage-out "/out": .* in this pass, .*\n'
                  rf"backlog: .* MiB in \d+ closed files? not in the archive, {TIME_LEFT}$",
                  "--backlog")
    wait_for_line(store, "^backlog: 0 B in 0 closed files not in the archive$", "--backlog")
