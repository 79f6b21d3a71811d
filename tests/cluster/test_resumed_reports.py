"""The report of a job that resumes from a checkpoint has the results of its earlier attempts."""

import pytest

from support.precopies import kill_job, wait_until_saved, write_contents
from support.staging import read_report


def get_job_options(directory):
    return ["--stage-out", "/results", directory / "results", "--report", directory / "report",
            "--checkpoint", "/state", directory / "state"]


@pytest.fixture
def report(tmp_path):
    return tmp_path / "report"


@pytest.fixture
def run_attempt(store, tmp_path):
    """Returns a function that runs a job which writes the results `names`, then a checkpoint."""
    def run_job(names, exit_code):
        options = get_job_options(tmp_path)
        script = f"""cd "$MAYFLY_ROOT"; mkdir -p results state
                     for name in {names}; do echo {names} > results/$name; done
                     echo {names} > state/done; exit {exit_code}"""
        store.run_job(2, *options, "--", "sh", "-ec", script, expected_code=exit_code)
    return run_job


def list_verified_files(report):
    return sorted(path for path, line in read_report(report).items() if line["status"] == "ok")


def test_report_has_the_latest_line_of_every_attempt(store, run_attempt, report, tmp_path):
    run_attempt("a b c", 1)
    run_attempt("b d", 1)
    run_attempt("c e", 0)
    assert list_verified_files(report) == ["a", "b", "c", "d", "e"]
    assert len(report.read_text().splitlines()) == 5
    store.run_cli("verify", report)
    (tmp_path / "results/a").unlink()
    store.run_cli("verify", report, expected_code=1)

    run_attempt("f", 0)
    assert list_verified_files(report) == ["f"]


def test_job_that_restores_nothing_carries_nothing(run_attempt, report, tmp_path):
    run_attempt("a", 1)
    run_attempt("b", 1)
    (tmp_path / "state").rename(tmp_path / "old_state")
    run_attempt("c", 1)
    run_attempt("d", 0)
    assert list_verified_files(report) == ["c", "d"]


def test_report_has_the_files_that_the_restart_recovers(store, run_attempt, report, tmp_path):
    run_attempt("a", 1)
    job = store.spawn_cli("run", *store.get_options(2), *get_job_options(tmp_path), "--", "sh",
                          "-c", "echo started; while kill -0 $PPID; do sleep 0.2; done")
    assert job.stdout.readline() == "started\n"
    results = {"a": b"rewritten", "killed": b"only precopied"}
    write_contents(store.get_mounts()[0] / "results", results)
    wait_until_saved(tmp_path / "results", results)
    kill_job(store, job)
    run_attempt("b", 0)
    assert list_verified_files(report) == ["a", "b", "killed"]
    store.run_cli("verify", report)
