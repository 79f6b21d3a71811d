"""`mayfly run --staging overlapped` on real daemons, with an archive that a limit makes slow."""

import errno
import json
import os
import random
import subprocess
import sys

import pytest

from support.posix import MIB
from support.store import wait_for_exit
from support.system import BIN_DIRECTORY, REPOSITORY_DIRECTORY, wait_until
from tools.promise_checker.checks import Scenario, check_history
from tools.promise_checker.history import load_history

NODE_COUNT = 4
FILE_COUNT = 200
FILE_SIZE = 300_000
SLOW_ARCHIVE = ("--archive-bandwidth", "1M")  # The files would take a minute.
SUMMARY = "stage-in: "

with_and_without_preload = pytest.mark.parametrize(
    "prefix", [[], [BIN_DIRECTORY / "mayfly", "exec", "--"]], ids=["mount", "preload"])


class Job:
    """A `mayfly run` whose COMMAND waits, while the test uses the store."""

    def __init__(self, store, archive, *options):
        self._stop_path = archive.with_name("stop")
        self._log_path = archive.with_name("run.log")
        with self._log_path.open("w") as log:
            self._process = store.spawn_cli(
                "run", *store.get_options(NODE_COUNT), "--staging", "overlapped",
                "--stage-in", archive, "/in/raw", *options, "--", "sh", "-c",
                f"echo started; until test -e {self._stop_path}; do sleep 0.02; done", stderr=log)
        assert self._process.stdout.readline() == "started\n", self.read_log()
        self.directories = [mount / "in/raw" for mount in store.get_mounts()]

    def read_log(self):
        return self._log_path.read_text()

    def finish_command(self, expected_code=0):
        self._stop_path.touch()
        assert wait_for_exit(self._process, None).returncode == expected_code, self.read_log()


@pytest.fixture
def archive(tmp_path):
    directory = tmp_path / "archive"
    (directory / "frames").mkdir(parents=True)
    generator = random.Random(1)
    for index in range(FILE_COUNT):
        (directory / f"frames/{index:03}").write_bytes(generator.randbytes(FILE_SIZE))
    return directory


@with_and_without_preload
def test_programs_cannot_tell_that_files_have_not_arrived(store, archive, tmp_path, prefix):
    script = """
        cd "$0"/frames; ls | wc -l; stat -c '%s %a %Y' 199; sha256sum 199
        rm 198; mv 197 renamed; mv 196 195; truncate -s 1000 194; truncate -s 5000 194
        echo new > 193; echo appended >> 192
        printf patch | dd of=191 bs=1 seek=77 conv=notrunc status=none
        sha256sum renamed 19[1-5]; ls | tail -12"""

    def run_script(directory):
        return subprocess.run([*prefix, "sh", "-ec", script, directory], check=True, timeout=60,
                              stdout=subprocess.PIPE).stdout

    subprocess.run(["cp", "-a", archive, tmp_path / "reference"], check=True)
    job = Job(store, archive, *SLOW_ARCHIVE)
    assert run_script(job.directories[1]) == run_script(tmp_path / "reference")
    job.finish_command()
    assert SUMMARY not in job.read_log()


@pytest.mark.sanitizer
def test_changed_and_vanished_sources_give_eio_and_report_lines(store, archive, tmp_path):
    job = Job(store, archive, *SLOW_ARCHIVE, "--report", tmp_path / "report")
    assert len(os.listdir(job.directories[0] / "frames")) == FILE_COUNT
    (archive / "frames/198").write_bytes(bytes(FILE_SIZE))
    (archive / "frames/199").unlink()
    for name in ["198", "199"]:
        with pytest.raises(OSError) as error:
            (job.directories[1] / "frames" / name).read_bytes()
        assert error.value.errno == errno.EIO
    assert (job.directories[1] / "frames/197").read_bytes() == (archive / "frames/197").read_bytes()
    job.finish_command(expected_code=122)
    lines = map(json.loads, (tmp_path / "report").read_text().splitlines())
    assert sorted((line["archive"], line["path"], line["status"]) for line in lines) == [
        (str(archive), "frames/198", "failed"), (str(archive), "frames/199", "failed")]


def test_input_that_cannot_fit_ends_the_command_and_names_the_sizes(store, tmp_path):
    (tmp_path / "archive").mkdir()
    (tmp_path / "archive/0").write_bytes(random.randbytes(8 * MIB))
    for index in range(1, 128):
        os.link(tmp_path / "archive/0", tmp_path / f"archive/{index}")
    result = store.run_job(2, "--disk", "0", "--staging", "overlapped", *SLOW_ARCHIVE,
                           "--stage-in", tmp_path / "archive", "/raw", "--", "sleep", "600",
                           expected_code=122)
    assert "the input does not fit" in result.stderr and "the store holds" in result.stderr
    assert "raise --memory" in result.stderr


def test_stage_out_fetches_what_the_command_left_unread(store, archive, tmp_path):
    with open(archive / "sparse", "wb") as file:  # Its size exceeds the store's.
        file.seek(300 * MIB)
        file.write(b"data")
    store.run_job(2, "--disk", "0", "--staging", "overlapped", "--stage-in", archive, "/",
                  "--stage-out", "/", tmp_path / "output", "--", "true")
    subprocess.run(["diff", "-r", archive, tmp_path / "output"], check=True)


@pytest.mark.parametrize("fault, prefix", [
    ("kill_node", []), ("pause_node", [BIN_DIRECTORY / "mayfly", "exec", "--"]),
], ids=["crash-mount", "pause-preload"])
def test_promises_hold_across_a_node_fault_during_the_import(store, tmp_path, fault, prefix):
    archive, logs = tmp_path / "archive", tmp_path / "history"

    def start_checker(command, directory, rank):
        return subprocess.Popen([*prefix, sys.executable, "-m", "tools.promise_checker", command,
                                 directory, logs, f"--node={rank}", f"--nodes={NODE_COUNT}",
                                 "--workers=1", "--mix=imported"], cwd=REPOSITORY_DIRECTORY)

    def wait_for_operations():
        log = logs / "node1-worker0.jsonl"
        wait_until(log.exists, 60)
        target = log.read_bytes().count(b"\n") + 20
        wait_until(lambda: log.read_bytes().count(b"\n") >= target, 60)

    ranks = range(NODE_COUNT)
    assert not any(process.wait(60) for process in
                   [start_checker("create-input", archive, rank) for rank in ranks])
    job = Job(store, archive, "--archive-bandwidth", "40M")
    recorders = [start_checker("record", job.directories[rank], rank) for rank in ranks]
    try:
        wait_for_operations()
        getattr(store, fault)(0)
        assert SUMMARY not in job.read_log()
        store.wait_until_protected(NODE_COUNT - 1)
        if fault == "pause_node":
            store.resume_node(0)
        wait_until(lambda: SUMMARY in job.read_log(), 120)
        wait_for_operations()
    finally:
        for recorder in recorders:
            recorder.terminate()
    for recorder in recorders:
        recorder.wait(120)
    assert not any(process.wait(120) for process in
                   [start_checker("read-back", job.directories[rank], rank) for rank in (1, 2)])
    scenario = Scenario(crashed_nodes=[0]) if fault == "kill_node" else Scenario(evicted_nodes=[0])
    assert [str(violation) for violation in check_history(load_history(logs), scenario)] == []
    job.finish_command()
