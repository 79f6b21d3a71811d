"""The environment, the exit codes and the stage-out of `mayfly run`."""

import json
import os
import signal

import pytest

from support.staging import read_report, read_unfinished_cause
from support.store import wait_for_exit

WRITE_RESULT = 'mkdir "$MAYFLY_ROOT/out" && echo result > "$MAYFLY_ROOT/out/file"'


@pytest.fixture
def spawn_job(store, tmp_path):
    """A function that returns a job once it has written its result and begun `script`."""

    def spawn_new_job(script):
        job = store.spawn_cli(
            "run",
            *store.get_options(4),
            *("--stage-out", "/out", tmp_path / "archive", "--report", tmp_path / "report"),
            *("--", "sh", "-c", f"{WRITE_RESULT}; echo started; {script}", store.state_directory),
        )
        assert job.stdout.readline() == "started\n"
        return job

    return spawn_new_job


def assert_staged_out(tmp_path, is_finished=False):
    assert (tmp_path / "archive/file").read_text() == "result\n"
    assert [line["status"] for line in read_report(tmp_path / "report").values()] == ["ok"]
    assert (read_unfinished_cause(tmp_path / "report") is None) == is_finished


@pytest.mark.sanitizer
def test_command_gets_its_arguments_and_the_stores_variables(store):
    script = 'printf "%s\\n" "$@"; env | grep -E "^MAYFLY_(MOUNTS|ROOT|S)" | sort'
    result = store.run_job(2, "--", "sh", "-c", script, "sh", "--help", "[a,b]", "", "--")
    mounts = store.state_directory / "mnt"
    assert result.stdout.splitlines() == [
        *("--help", "[a,b]", "", "--"),
        f"MAYFLY_MOUNTS={mounts}/0:{mounts}/1",
        f"MAYFLY_ROOT={mounts}/0",
        f"MAYFLY_STATE_DIR={store.state_directory}",
    ]
    assert not store.find_leftovers()


@pytest.mark.parametrize("script, expected_code", [("true", 0), ("exit 3", 3), ("kill -9 $$", 137)])
def test_run_stages_out_however_the_command_ends(spawn_job, tmp_path, script, expected_code):
    wait_for_exit(spawn_job(script), expected_code)
    assert_staged_out(tmp_path, is_finished=expected_code == 0)


@pytest.mark.sanitizer
def test_sigterm_ends_the_command_and_stages_out(spawn_job, tmp_path):
    job = spawn_job("sleep 600")
    job.terminate()
    wait_for_exit(job, 128 + signal.SIGTERM)
    assert_staged_out(tmp_path)


def test_command_that_ignores_sigterm_is_killed(spawn_job, tmp_path):
    job = spawn_job("trap '' TERM; echo ignoring; sleep 600")
    job.stdout.readline()
    job.terminate()
    wait_for_exit(job, 128 + signal.SIGKILL)
    assert_staged_out(tmp_path)


def test_daemons_stage_out_after_run_is_killed(store, spawn_job, tmp_path):
    spawn_job("sleep 600; true").kill()
    store.assert_nothing_left(timeout_seconds=60)
    assert_staged_out(tmp_path)


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
def test_run_outlives_its_own_nodes_daemon(store, spawn_job, tmp_path, fault):
    job = spawn_job(f"until test -e {tmp_path}/proceed; do sleep 0.05; done")
    getattr(store, fault)(0)
    (tmp_path / "proceed").touch()
    wait_for_exit(job)
    assert_staged_out(tmp_path, is_finished=True)
    assert not store.find_leftovers()


def test_command_that_cannot_start_has_the_exit_code_of_a_shell(store, tmp_path):
    assert "absent" in store.run_job(2, "--", tmp_path / "absent", expected_code=127).stderr
    assert "Permission denied" in store.run_job(2, "--", tmp_path, expected_code=126).stderr


def test_failed_stage_in_prevents_the_command(store, tmp_path):
    arguments = ["--stage-in", tmp_path / "absent", "/raw", "--", "echo", "started"]
    result = store.run_job(2, *arguments, expected_code=122)
    assert result.stdout == "" and "absent" in result.stderr


def test_failed_stage_out_is_retried_and_reported(spawn_job, tmp_path):
    job = spawn_job(f"mkdir -p {tmp_path}/archive/file/obstacle")
    assert "retrying" in wait_for_exit(job, 123).stderr
    assert json.loads((tmp_path / "report").read_text())["status"] == "failed"


@pytest.mark.parametrize("staging", ["blocking", "overlapped"])
@pytest.mark.parametrize("directory", ["", "/out"], ids=["root", "subdirectory"])
def test_stage_out_of_a_file_copies_only_that_file(store, tmp_path, directory, staging):
    script = (f'mkdir -p "$MAYFLY_ROOT{directory}" && cd "$_" && '
              "echo result > volume && echo other > sibling && sleep 0.5")
    store.run_job(2, "--staging", staging, "--report", tmp_path / "report", "--stage-out",
                  f"{directory}/volume", tmp_path / "archive", "--", "bash", "-c", script)
    assert {path.name: path.read_text() for path in (tmp_path / "archive").iterdir()} == {
        "volume": "result\n"}
    assert json.loads((tmp_path / "report").read_text())["path"] == "volume"


def test_stage_out_into_the_store_is_refused(store):
    arguments = ["--stage-out", "/out", store.state_directory / "mnt/1/copy", "--", "true"]
    assert "inside the store's mount" in store.run_job(2, *arguments, expected_code=2).stderr


@pytest.mark.parametrize("destination", ["file", "file/missing/results"])
def test_unusable_destination_prevents_the_command(store, tmp_path, destination):
    (tmp_path / "file").touch(mode=0o755)
    arguments = ["--stage-out", "/out", tmp_path / destination, "--", "echo", "started"]
    result = store.run_job(2, *arguments, expected_code=2)
    assert result.stdout == "" and f'"{tmp_path}/file": Not a directory' in result.stderr


@pytest.mark.parametrize("destination", ["archive", "archive/results"])
def test_read_only_destination_prevents_the_command(store, tmp_path, destination):
    (tmp_path / "archive").mkdir(mode=0o555)
    prefix = ["setpriv", "--bounding-set=-dac_override"] if os.geteuid() == 0 else []
    arguments = ["--stage-out", "/out", tmp_path / destination, "--", "echo", "started"]
    result = store.run_job(2, *arguments, command_prefix=prefix, expected_code=2)
    assert result.stdout == "" and f'"{tmp_path}/archive": Permission denied' in result.stderr


def test_store_path_that_includes_the_mount_point_is_refused(store, tmp_path):
    arguments = ["--stage-in", tmp_path, store.state_directory / "mnt/0/raw", "--", "true"]
    assert 'use "/raw"' in store.run_job(2, *arguments, expected_code=2).stderr


def test_empty_archive_directory_is_refused(store):
    arguments = ["--stage-out", "/out", "", "--", "true"]
    assert "ARCHIVE_DIR is empty" in store.run_job(2, *arguments, expected_code=2).stderr


def test_missing_store_path_is_named(store, tmp_path):
    arguments = ["--stage-out", "/absent", tmp_path / "archive", "--", "true"]
    errors = store.run_job(2, *arguments, expected_code=123).stderr
    assert "lookup of /absent in the store: No such file" in errors
    assert "staging failed for 1 path\n" in errors


def test_loss_of_the_store_overrides_the_commands_success(store, tmp_path):
    script = f"echo started; until test -e {tmp_path}/proceed; do sleep 0.05; done"
    job = store.spawn_cli("run", *store.get_options(2), "--", "sh", "-c", script)
    job.stdout.readline()
    for rank in range(2):
        store.kill_node(rank)
    (tmp_path / "proceed").touch()
    assert "unavailable" in wait_for_exit(job, 125).stderr
