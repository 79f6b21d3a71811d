"""A report verifies only for a job that finished, and a stage-in never reads the store."""

import json
import os
import signal
import stat
import subprocess
from pathlib import Path

import pytest

from support.staging import read_report, read_unfinished_cause, write_files
from support.store import wait_for_exit

WRITE_RESULT = 'mkdir "$MAYFLY_ROOT/out"; echo result > "$MAYFLY_ROOT/out/volume"'


@pytest.fixture
def report(tmp_path):
    return tmp_path / "report"


@pytest.fixture
def job_options(store, tmp_path, report):
    """The options of every night. The first night has already finished."""
    options = ["--stage-out", "/out", tmp_path / "archive", "--report", report]
    options += ["--checksum", "sha256"]
    store.run_job(2, *options, "--", "sh", "-c", WRITE_RESULT)
    assert check_report(store, report) == (True, True)
    return options


def check_report(store, report, suffix=""):
    """Returns whether `mayfly verify` and `sha256sum -c` succeed."""
    verify = store.run_cli("verify", f"{report}{suffix}", expected_code=None)
    sha256sum = subprocess.run(["sha256sum", "--status", "-c", f"{report}.sha256{suffix}"])
    return verify.returncode == 0, sha256sum.returncode == 0


def test_early_failures_keep_the_finished_report_under_another_name(store, job_options, report):
    for options, code in [
        (["--interface", "absent0"], 121),
        (["--stage-in", report.parent / "absent", "/in"], 122),
        (["--summary", report.parent / "absent/summary"], 2),
    ]:
        store.run_job(2, *job_options, *options, "--", "true", expected_code=code)
        assert check_report(store, report) == (False, False)
        assert check_report(store, report, ".previous") == (True, True)


def test_stage_out_command_without_a_store_sets_the_earlier_report_aside(store, job_options,
                                                                         report):
    store.run_cli("stage-out", *job_options[1:], expected_code=1)
    assert check_report(store, report) == (False, False)
    assert check_report(store, report, ".previous") == (True, True)


def test_report_of_failed_command_lists_its_files_and_does_not_verify(store, job_options, report):
    for _ in range(2):
        store.run_job(2, *job_options, "--", "sh", "-c", WRITE_RESULT + "; exit 3", expected_code=3)
    assert read_unfinished_cause(report) == "the job is unfinished: COMMAND exited with code 3"
    assert read_report(report)["volume"]["status"] == "ok"
    assert check_report(store, report) == (False, False)
    assert read_unfinished_cause(report.with_suffix(".unfinished"))
    assert check_report(store, report, ".previous") == (True, True)

    store.start(2)
    store.run_cli("stage-out", "/", report.parent / "archive",
                  "--retry", report, "--report", report)
    assert read_unfinished_cause(report)


def test_report_of_a_concurrent_job_is_set_aside(store, job_options, report):
    script = f'{WRITE_RESULT}; cp "{report}.previous" "{report}"; rm "{report}.previous"; exit 3'
    store.run_job(2, *job_options, "--", "sh", "-c", script, expected_code=3)
    assert read_unfinished_cause(report) == "the job is unfinished: COMMAND exited with code 3"
    store.run_cli("verify", f"{report}.previous")


def test_each_unfinished_attempt_keeps_its_report(store, job_options, report):
    for name in "abc":
        script = f'mkdir "$MAYFLY_ROOT/out"; touch "$MAYFLY_ROOT/out/{name}"; exit 3'
        store.run_job(2, *job_options, "--", "sh", "-c", script, expected_code=3)
    assert [list(read_report(report.with_suffix(suffix)))
            for suffix in (".unfinished", ".unfinished.2", "")] == [["a"], ["b"], ["c"]]


@pytest.mark.parametrize("subdirectory", ["", "nested"])
def test_two_files_for_one_archive_path_fail_and_are_both_saved(store, tmp_path, report,
                                                                subdirectory):
    archive = tmp_path / "archive"
    script = (f'cd "$MAYFLY_ROOT"; mkdir -p a/{subdirectory} b; echo 1 > a/one; echo 2 > b/two;'
              f'echo A > a/{subdirectory}/same; echo B > b/same; sleep 1')
    store.run_job(2, "--stage-out", "/a", archive, "--stage-out", "/b", archive / subdirectory,
                  "--report", report, "--", "sh", "-c", script, expected_code=123)
    lines = [json.loads(line) for line in report.read_text().splitlines()]
    assert sorted(line["path"] for line in lines if not line["error"]) == ["one", "two"]
    saved_paths = [Path(line["saved_path"]) for line in lines if line["error"]]
    assert [path.read_text() for path in saved_paths] == ["A\n", "B\n"]
    assert stat.S_IMODE(saved_paths[1].parent.stat().st_mode) == 0o700
    assert not list(tmp_path.rglob("*.precopy"))


def test_running_and_cancelled_job_does_not_verify(store, job_options, report):
    script = f'trap "exit 0" TERM; {WRITE_RESULT}; echo started; while :; do sleep 0.05; done'
    job = store.spawn_cli("run", *store.get_options(2), *job_options, "--", "sh", "-c", script)
    assert job.stdout.readline() == "started\n"
    assert check_report(store, report) == (False, False)
    job.send_signal(signal.SIGTERM)
    wait_for_exit(job, 128 + signal.SIGTERM)
    assert read_report(report)["volume"]["status"] == "ok"
    assert check_report(store, report) == (False, False)


def test_report_behind_a_symlink_is_set_aside(store, job_options, report):
    target = report.rename(report.with_name("target"))
    report.symlink_to("target")
    store.run_job(2, *job_options, "--interface", "absent0", "--", "true", expected_code=121)
    assert report.is_symlink() and read_unfinished_cause(target)
    store.run_cli("verify", f"{target}.previous")


def test_report_on_standard_output_has_only_the_final_lines(store, tmp_path):
    with open(tmp_path / "output", "w") as output:
        store.run_job(2, "--stage-out", "/out", tmp_path / "archive", "--report", "/dev/stdout",
                      "--", "sh", "-c", WRITE_RESULT, stdout=output)
        assert os.path.samestat(os.fstat(output.fileno()), os.stat(tmp_path / "output"))
    store.run_cli("verify", tmp_path / "output")


def test_stage_in_refuses_a_source_in_or_around_the_store(start_store, tmp_path):
    store = start_store(2)
    directory = write_files(store.mounts[1] / "results", {"volume": 1000})
    (tmp_path / "link").symlink_to(directory)
    for source, message in [
        (directory, "is inside"),
        (tmp_path / "link", "is inside"),
        (store.mounts[0], "is inside"),
        (store.state_directory, "contains"),
    ]:
        result = store.run_cli("stage-in", source, "/results", expected_code=1)
        assert f"{message} the store's mount" in result.stderr
    assert (directory / "volume").stat().st_size == 1000


def test_checksum_list_of_a_failed_stage_out_does_not_verify(store, job_options, report, tmp_path):
    (tmp_path / "archive/blocked/directory").mkdir(parents=True)
    script = f'{WRITE_RESULT}; echo > "$MAYFLY_ROOT/out/blocked"'
    store.run_job(2, *job_options, "--", "sh", "-c", script, expected_code=123)
    assert check_report(store, report) == (False, False)
    subprocess.run(["sha256sum", "--ignore-missing", "-c", f"{report}.sha256"], check=True)


def test_checksum_list_of_a_failed_stage_in_does_not_verify(store, job_options, report, tmp_path):
    (tmp_path / "input").mkdir()
    os.mkfifo(tmp_path / "input/fifo")
    store.run_job(2, *job_options, "--stage-in", tmp_path / "input", "/in", "--", "sh", "-c",
                  f'ls "$MAYFLY_ROOT/in"; {WRITE_RESULT}', expected_code=122)
    assert read_report(report)["volume"]["status"] == "ok"
    assert check_report(store, report) == (False, False)
