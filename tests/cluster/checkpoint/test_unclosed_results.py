"""A result that an earlier attempt had not closed, or that a resumed job continues, is partial."""

import sys
from pathlib import Path

import h5py
import pytest

from support.precopies import kill_job
from support.staging import read_report

PROGRAM = Path(__file__).with_name("unclosed_results_program.py")
ALLOW_UNCLOSED = ["--allow-unclosed", "table"]
ENDINGS = pytest.mark.parametrize("ending", ["kill", "terminate"])


@pytest.fixture
def run_attempt(store, tmp_path):
    """Returns a function that runs a step of `PROGRAM`, and returns the job's standard error.
    `ending` is the expected exit code, or how the job is ended after its commit."""
    def run_job(step, ending, *options):
        job = store.spawn_cli(
            "run", *store.get_options(2), "--stage-out", "/results", tmp_path / "results", *options,
            "--checkpoint", "/state", tmp_path / "state", "--checkpoint-marker", "DONE", "--report",
            tmp_path / "report", "--", sys.executable, PROGRAM, tmp_path, step, ending)
        if isinstance(ending, str):
            assert job.stdout.readline() == "ready\n"
        if ending == "kill":
            return kill_job(store, job)
        if ending == "terminate":
            job.terminate()
        _, errors = job.communicate(timeout=120)
        assert ending == "terminate" or job.returncode == ending, errors
        return errors
    return run_job


def read_kept_contents(directory):
    return {path.read_text() for path in directory.glob("results/.mayfly-partial/**/*")
            if path.is_file()}


@pytest.mark.parametrize("step, ending", [
    ("leave_to_idle_child", "kill"), ("reopen_and_crash", "kill"), ("sync", "kill"),
    ("sync", "terminate"), ("write_after_sync", "kill"), ("write_after_sync", "terminate"),
    ("append_through_duplicate", "kill"), ("append_through_duplicate", "terminate"),
    ("supersede_crashed_writer", "kill")])
def test_resumed_job_fails_until_the_pattern_publishes_the_result(store, run_attempt, tmp_path,
                                                                  step, ending):
    run_attempt(step, ending)
    for _ in range(2):
        assert "-unpublished/table" in run_attempt("do_nothing", 123)
        assert not (tmp_path / "results/table").exists()
        store.run_cli("verify", tmp_path / "report", expected_code=1)
    for options in ALLOW_UNCLOSED, []:
        run_attempt("do_nothing", 0, *options)
        assert (tmp_path / "results/table").read_text() == "first second"
        assert list(read_report(tmp_path / "report")) == ["table"]
        assert "may be incomplete" in store.run_cli("verify", tmp_path / "report").stderr


@ENDINGS
def test_job_with_the_pattern_resumes_with_its_open_result(store, run_attempt, tmp_path, ending):
    run_attempt("sync", ending, *ALLOW_UNCLOSED)
    run_attempt("do_nothing", 0, *ALLOW_UNCLOSED)
    assert (tmp_path / "results/table").read_text() == "first second"
    assert "may be incomplete" in read_report(tmp_path / "report")["table"]["warning"]
    store.run_cli("verify", tmp_path / "report")


def test_pattern_replaces_the_closed_version_and_keeps_it(store, run_attempt, tmp_path):
    run_attempt("sync_an_append", "kill")
    run_attempt("do_nothing", 123)
    assert (tmp_path / "results/table").read_text() == "first"
    run_attempt("do_nothing", 0, *ALLOW_UNCLOSED)
    assert (tmp_path / "results/table").read_text() == "first second"
    assert "first" in read_kept_contents(tmp_path)
    store.run_cli("verify", tmp_path / "report")


@ENDINGS
@pytest.mark.parametrize("step, name", [("write_and_rename", "final"),
                                        ("probe_write_and_rename", "final"),
                                        ("write_with_old_mtime", "table")])
def test_resumed_job_may_write_the_result_again(store, run_attempt, tmp_path, ending, step, name):
    run_attempt("sync", ending)
    run_attempt(step, 0)
    assert {path.name: path.read_text() for path in tmp_path.glob("results/[!.]*")} == {
        name: "again"}
    assert "first second" in read_kept_contents(tmp_path)
    assert "warning" not in store.run_cli("verify", tmp_path / "report").stderr


def test_later_attempts_remember_that_a_temporary_result_was_written_again(run_attempt):
    run_attempt("reopen_and_crash", "kill")
    run_attempt("write_and_rename", "kill")
    run_attempt("do_nothing", 0)


def test_equal_name_in_another_directory_replaces_no_result(run_attempt):
    run_attempt("sync", "kill")
    run_attempt("write_in_subdirectory", 123)


def test_resumed_job_ignores_a_result_that_the_earlier_attempt_has_removed(run_attempt):
    run_attempt("crash_and_remove_after_commit", "kill")
    run_attempt("do_nothing", 0)


def test_job_that_starts_afresh_ignores_an_open_result(store, run_attempt, tmp_path):
    run_attempt("sync_without_a_commit", "terminate")
    run_attempt("write_in_subdirectory", 0)
    assert not (tmp_path / "results/table").exists()
    store.run_cli("verify", tmp_path / "report")


def test_exclusion_dismisses_a_temporary_result(store, run_attempt, tmp_path):
    run_attempt("reopen_and_crash", "kill")
    run_attempt("do_nothing", 0, "--exclude", "table")
    assert not (tmp_path / "results/table").exists()
    assert read_kept_contents(tmp_path) == {"first second"}


@pytest.mark.parametrize("step, contents", [("append", "first secondthird"),
                                            ("overwrite_start", "First second")])
def test_closed_result_is_continued(store, run_attempt, tmp_path, step, contents):
    run_attempt("write", "kill")
    run_attempt(step, 0)
    assert (tmp_path / "results/table").read_text() == contents
    assert "warning" not in store.run_cli("verify", tmp_path / "report").stderr


def test_withheld_result_is_continued_as_partial(run_attempt, tmp_path):
    run_attempt("sync", "kill")
    assert "--allow-unclosed" in run_attempt("append", 123)
    line = read_report(tmp_path / "report")["table"]
    assert line["partial"] and Path(line["saved_path"]).read_text() == "first secondthird"
    assert not (tmp_path / "results/table").exists()
    run_attempt("do_nothing", 123)
    run_attempt("do_nothing", 0, *ALLOW_UNCLOSED)
    assert (tmp_path / "results/table").read_text() == "first secondthird"


def test_continued_result_is_partial(store, run_attempt, tmp_path):
    step, contents = "create_and_append", "third"
    run_attempt("write", "kill")
    assert "--allow-unclosed" in run_attempt(step, 123)
    line = read_report(tmp_path / "report")["table"]
    assert line["partial"] and Path(line["saved_path"]).read_text() == contents
    store.run_cli("verify", tmp_path / "report", expected_code=1)
    assert (tmp_path / "results/table").read_text() == "first second"
    run_attempt(step, 0, *ALLOW_UNCLOSED)
    assert (tmp_path / "results/table").read_text() == contents
    assert "first second" in read_kept_contents(tmp_path)
    assert "warning" in store.run_cli("verify", tmp_path / "report").stderr


@ENDINGS
def test_continued_result_of_an_unfinished_attempt_fails_the_next(run_attempt, tmp_path, ending):
    run_attempt("write", "kill")
    run_attempt("create_and_append", ending)
    run_attempt("do_nothing", 123)
    assert (tmp_path / "results/table").read_text() == "first second"
    assert "third" in read_kept_contents(tmp_path)


@pytest.mark.parametrize("step", ["overwrite_all", "replace_by_temporary_file"])
def test_resumed_job_may_replace_a_result_without_a_truncate(run_attempt, tmp_path, step):
    run_attempt("write", "kill")
    run_attempt(step, 0)
    assert (tmp_path / "results/table").read_text() == "FIRST SECOND"


@pytest.mark.parametrize("options", [[], ["--no-preload"], ["--write-behind"]],
                         ids=["preload", "fuse", "write_behind"])
def test_hdf5_file_is_continued_unless_it_is_created_exclusively(run_attempt, tmp_path, options):
    for _ in range(2):
        run_attempt("add_dataset", 0, *options)
    with h5py.File(tmp_path / "results/table") as file:
        assert len(file) == 2
    contents = (tmp_path / "results/table").read_bytes()
    assert "--allow-unclosed" in run_attempt("create_for_update", 123, *options)
    assert (tmp_path / "results/table").read_bytes() == contents
    assert read_report(tmp_path / "report")["table"]["partial"]


def test_exclusive_create_for_update_dismisses_no_withheld_result(run_attempt, tmp_path):
    run_attempt("sync", "kill")
    run_attempt("create_for_update", 123)
    assert not (tmp_path / "results/table").exists()


@pytest.mark.parametrize("step", ["replace_hdf5_file", "replace_by_copy"])
def test_resumed_job_may_replace_an_hdf5_file(run_attempt, tmp_path, step):
    run_attempt("add_dataset", 0)
    contents = (tmp_path / "results/table").read_bytes()
    run_attempt(step, 0)
    assert (tmp_path / "results/table").read_bytes() != contents


def test_file_that_is_opened_after_the_commit_is_not_withheld(store, run_attempt, tmp_path):
    run_attempt("overwrite_after_commit", "terminate")
    run_attempt("append", 0)
    assert (tmp_path / "results/table").read_text() == "first secondthird"
    assert {"torn", "tornt second"} <= read_kept_contents(tmp_path)
    store.run_cli("verify", tmp_path / "report")


@ENDINGS
def test_result_that_is_open_again_at_a_later_commit_is_withheld(run_attempt, ending):
    run_attempt("reopen_at_two_commits", ending)
    assert "-unpublished/table" in run_attempt("do_nothing", 123)


def test_many_withheld_results_with_one_name_are_written_again(store, run_attempt, tmp_path):
    """Each `mkdir` of the resumed job fails if a create has restored another rank's directory."""
    run_attempt("sync_in_rank_directories", "kill")
    run_attempt("write_in_rank_directories", 0)
    assert "warning" not in store.run_cli("verify", tmp_path / "report").stderr


@ENDINGS
@pytest.mark.parametrize("step", [
    "append", "write_second_half", "add_dataset",
    pytest.param("overwrite_start", marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="a write at offset 0 counts as a rewrite"))])
def test_continuation_of_a_result_that_was_never_synced_is_partial(run_attempt, tmp_path, ending,
                                                                   step):
    run_attempt("write_without_sync", ending)
    assert "--allow-unclosed" in run_attempt(step, 123)
    assert read_report(tmp_path / "report")["table"]["partial"]
    assert not (tmp_path / "results/table").exists()


@pytest.mark.parametrize("step", ["overwrite_all", "touch_and_overwrite_all"])
def test_result_that_was_never_synced_may_be_rewritten_without_a_truncate(run_attempt, tmp_path,
                                                                          step):
    run_attempt("write_without_sync", "kill")
    run_attempt(step, 0)
    assert (tmp_path / "results/table").read_text() == "FIRST SECOND"


def test_open_result_that_is_renamed_after_the_commit_is_withheld(run_attempt):
    run_attempt("rename_after_commit", "terminate")
    assert "-unpublished/table" in run_attempt("do_nothing", 123)


def test_synced_appends_that_another_follows_are_withheld(run_attempt, tmp_path):
    run_attempt("append_after_sync", "kill")
    assert "-unpublished/table" in run_attempt("do_nothing", 123)
    assert "first second" in read_kept_contents(tmp_path)


@pytest.mark.parametrize("step", ["write_without_sync", "append_without_sync"])
def test_unsynced_result_is_named_until_it_is_written_again(store, run_attempt, tmp_path, step):
    run_attempt(step, "kill")
    assert '-unsaved/table": not saved' in run_attempt("do_nothing", 0)
    assert '-unsaved/table": not saved' in store.run_cli("verify", tmp_path / "report").stderr
    run_attempt("probe_write_and_rename", 0)
    assert "warning" not in store.run_cli("verify", tmp_path / "report").stderr


def test_resumed_job_fails_for_a_result_that_was_never_synced(run_attempt, request):
    run_attempt("write_without_sync", "kill")
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError,
                                          reason="it may be a temporary file, so it is only named"))
    run_attempt("do_nothing", 123)


@pytest.mark.parametrize("step", ["sync", "sync_an_append"])
def test_report_has_a_withheld_result_that_was_moved_into_place(store, run_attempt, tmp_path, step):
    run_attempt(step, "kill")
    run_attempt("do_nothing", 123)
    (withheld_path,) = tmp_path.glob("results/.mayfly-partial/*-unpublished/table")
    withheld_path.rename(tmp_path / "results/table")
    run_attempt("do_nothing", 0)
    assert "table" in read_report(tmp_path / "report")
    store.run_cli("verify", tmp_path / "report")
    run_attempt("append", 0)
    assert (tmp_path / "results/table").read_text() == "first secondthird"
