"""The guarantees of docs/checkpoints.md, through the command line, the C API and real mounts."""

import os
import subprocess
import sys

import pytest

from support import checkpoint_steps
from support.system import BIN_DIRECTORY, REPOSITORY_DIRECTORY

DECLARE = f"declare:{BIN_DIRECTORY / 'mayfly'}"
EXAMPLE_PATH = REPOSITORY_DIRECTORY / "examples/checkpointing/count.c"
MARKER = ("--checkpoint-marker", "DONE")


@pytest.fixture
def run_steps(store, tmp_path):
    def run_job(*steps, options=(), expected_code=0):
        return store.run_job(2, "--checkpoint", "/state", tmp_path / "saved", *options, "--",
                             sys.executable, checkpoint_steps.__file__, tmp_path / "saved", *steps,
                             expected_code=expected_code)
    return run_job


def test_example_resumes_from_its_last_declaration(store, tmp_path):
    library_directory = BIN_DIRECTORY.parent / "lib"
    subprocess.run(["cc", "-Wall", "-Werror", EXAMPLE_PATH,
                    f"-I{REPOSITORY_DIRECTORY}/src/client", f"-L{library_directory}",
                    f"-Wl,-rpath,{library_directory}", "-lmayfly", "-o", tmp_path / "count"],
                   check=True)
    command = ["--checkpoint", "/state", tmp_path / "saved", "--", tmp_path / "count"]
    store.run_job(2, *command, "4", expected_code=123)
    # This attempt fails before a call of its own.
    assert store.run_job(2, *command, "4", expected_code=123).stdout == "model 3, optimizer 3\n"
    assert store.run_job(2, *command).stdout == "model 3, optimizer 3\n"
    assert (tmp_path / "saved/optimizer").read_text() == "10\n"
    store.run_job(2, "--", tmp_path / "count", expected_code=1)


def test_command_ends_undeclared_commits(run_steps):
    result = run_steps("write:model:1", "write:optimizer:1", DECLARE, "write:model:2", "sleep:1.5",
                       "crash", expected_code=123)
    assert 'no `mayfly checkpoint` has followed the change of "model"' in result.stderr
    assert run_steps("print").stdout == "model=1 optimizer=1\n"


def test_command_fails_without_a_checkpoint(store):
    result = store.run_job(2, "--", BIN_DIRECTORY / "mayfly", "checkpoint", expected_code=1)
    assert "no job with a --checkpoint" in result.stderr


def test_recover_reverts_a_commit_from_the_middle_of_a_generation(store, run_steps, tmp_path):
    run_steps("write:model:1", "write:optimizer:1", "wait:optimizer:1", "write:model:2",
              "write:added:2", "crash", expected_code=137)
    assert (tmp_path / "saved/model").read_text() == "2"
    store.run_cli("recover", "--commit", "previous", tmp_path / "saved")
    assert run_steps("print").stdout == "model=1 optimizer=1\n"
    result = store.run_cli("recover", "--commit", "previous", tmp_path / "saved", expected_code=1)
    assert "keeps no previous commit" in result.stderr


@pytest.mark.parametrize("contents", ["2", "damaged"], ids=["mtime", "size"])
def test_revert_removes_a_file_that_changed_in_the_archive(store, run_steps, tmp_path, contents):
    run_steps("write:step1:1", DECLARE, "wait:step1:1", "write:step2:2", DECLARE, "crash",
              expected_code=137)
    (tmp_path / "saved/step2").write_text(contents)
    os.utime(tmp_path / "saved/step2", (1, 1))
    store.run_cli("recover", "--commit", "previous", tmp_path / "saved")
    assert (tmp_path / "saved/.mayfly-checkpoint/previous/files/step2").read_text() == contents
    assert run_steps("print").stdout == "step1=1\n"


def test_recover_offers_no_revert_without_the_previous_manifest(store, run_steps, tmp_path):
    """Earlier releases kept the previous commit without its manifest."""
    run_steps("write:model:1", DECLARE, "crash", expected_code=137)
    assert "--commit previous" in store.run_cli("recover", tmp_path / "saved").stderr
    (tmp_path / "saved/.mayfly-checkpoint/previous/manifest.jsonl").unlink()
    assert "--commit previous" not in store.run_cli("recover", tmp_path / "saved").stderr


def test_file_that_is_open_after_the_close_of_a_duplicate_is_unclosed(run_steps):
    result = run_steps("write_duplicate:part:half", "sleep:0.5", DECLARE, "crash",
                       expected_code=None)
    assert '1 file was not closed or synced: "part"' in result.stderr


def test_marker_that_is_open_after_the_close_of_a_duplicate_is_unclosed(run_steps):
    result = run_steps("write_duplicate:DONE:half", "wait:DONE:half", "crash", options=MARKER,
                       expected_code=None)
    assert '1 file was not closed or synced: "DONE"' in result.stderr


def test_shell_that_is_killed_between_two_appends_leaves_the_clean_commit(run_steps):
    run_steps("write:part:1", "wait:part:1", "shell:(env echo half; kill -9 $BASHPID) >> part",
              "crash", expected_code=None)
    assert run_steps("print").stdout == "part=1\n"


def test_closes_that_are_not_known_to_be_the_last_keep_commits_clean(run_steps):
    result = run_steps("open_descriptors:300", "write:part:1", "write:DONE:1", "write:part:2",
                       "write:DONE:2", "crash", options=MARKER, expected_code=137)
    assert "not closed" not in result.stderr
    assert run_steps("print").stdout == "DONE=2 part=2\n"


@pytest.mark.parametrize("declaration", ["write:DONE:2", DECLARE, "rename:part:DONE"],
                         ids=["marker", "command", "rename"])
def test_file_with_stores_after_its_sync_is_unclosed(run_steps, declaration):
    result = run_steps("write:part:1", "store_after_sync:part:2", declaration, "crash",
                       options=MARKER, expected_code=None)
    name = "DONE" if declaration.startswith("rename") else "part"
    assert f'1 file was not closed or synced: "{name}"' in result.stderr


@pytest.mark.parametrize("declaration", ["write:DONE:2", "rename:part:DONE"])
def test_mapped_file_is_clean_after_msync(run_steps, declaration):
    run_steps("write:part:1", "store_after_sync:part:2", "sync_mapping", declaration, "crash",
              options=MARKER, expected_code=137)
    assert run_steps("print").stdout == ("DONE=2 part=2\n" if "write" in declaration
                                         else "DONE=2\n")


def test_file_with_buffered_writes_after_its_sync_is_unclosed(run_steps):
    result = run_steps("write_within_marker:part:DONE", "crash",
                       options=(*MARKER, "--write-behind"), expected_code=None)
    assert '1 file was not closed or synced: "part"' in result.stderr


@pytest.mark.parametrize("options", [(), ("--no-preload",)], ids=["preload", "mount"])
@pytest.mark.parametrize("step, contents", [("open:part:buffered", "1"), ("kill:part:+", "1+")])
def test_unclosed_file_stops_the_restart(store, run_steps, tmp_path, options, step, contents):
    result = run_steps("write:part:1", "write:DONE:1", step, "write:DONE:2", "wait:DONE:2",
                       "write:DONE:3", "crash", options=MARKER + options, expected_code=None)
    assert '1 file was not closed or synced: "part"' in result.stderr
    for pattern_options in [(), ("--allow-unclosed", "*.log")]:
        result = run_steps("print", options=pattern_options, expected_code=122)
        assert '"part"' in result.stderr and "--commit last-clean" in result.stderr
    if options:
        store.run_cli("recover", "--commit", "last-clean", tmp_path / "saved")
        assert run_steps("print").stdout == "DONE=1 part=1\n"
    else:
        result = run_steps("print", options=("--allow-unclosed", "part"))
        assert result.stdout == f"DONE=3 part={contents}\n"


def test_interval_commits_a_directory_that_is_never_clean(run_steps):
    run_steps("open:log", "write:model:1", "wait:model:1", "crash",
              options=("--checkpoint-interval", "500ms"), expected_code=None)
    run_steps(expected_code=122)


def test_allowed_log_keeps_commits_clean_and_the_exit_code(run_steps, tmp_path):
    options = (*MARKER, "--allow-unclosed", "*.log")
    run_steps("open:run.log", "write:DONE:1", "kill:run.log:traceback", "crash", options=options,
              expected_code=137)
    [log] = tmp_path.glob("saved/.mayfly-partial/*/run.log")
    assert log.read_text() == "traceback"
    assert run_steps("print").stdout == "DONE=1 run.log=\n"


def test_empty_marker_that_an_idle_child_has_open_is_committed_unclean(run_steps):
    run_steps("write:part:1", "inherit:DONE", "wait:DONE", "crash", options=MARKER,
              expected_code=None)
    assert '"DONE"' in run_steps(expected_code=122).stderr
    assert run_steps("print", options=("--allow-unclosed", "DONE")).stdout == "DONE= part=1\n"


@pytest.mark.parametrize("options, message", [
    (("--checkpoint-interval", "soon"), "soon"),
    ((*MARKER, "--checkpoint-interval", "5s"), "excludes --checkpoint-interval"),
    (("--allow-unclosed", "./log"), "matches no path")])
def test_bad_option_is_refused(run_steps, options, message):
    assert message in run_steps(options=options, expected_code=2).stderr
