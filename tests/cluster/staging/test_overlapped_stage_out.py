"""`mayfly run --staging overlapped` leaves exactly the job's final results in the archive."""

import os
import signal
import stat
import subprocess
import sys

import pytest

from support.staging import assert_report_matches, read_tree, write_files
from support.store import wait_for_exit
from support.system import wait_until
from tools.fault_cluster.node import REPOSITORY_ROOT
from tools.promise_checker.checks import Scenario, check_history
from tools.promise_checker.history import load_history


@pytest.fixture
def archive(tmp_path):
    (tmp_path / "archive").mkdir()
    return tmp_path / "archive"


@pytest.fixture
def job(store, archive, tmp_path):
    """A running job that stages /out to `archive`/results. Its command waits for a signal."""
    process = store.spawn_cli(
        "run",
        *store.get_options(4),
        *("--staging", "overlapped", "--stage-out", "/out", archive / "results"),
        *("--exclude", "*.scratch", "--report", tmp_path / "report", "--checksum", "sha256"),
        *("--", "sh", "-c", "echo started; exec sleep 600"),
    )
    assert process.stdout.readline() == "started\n"
    store.mounts = store.get_mounts()
    return process


def list_precopies(archive):
    return {path for path in archive.rglob(".mayfly-*-*.precopy") if path.is_file()}


def assert_only_results_remain(archive, expected):
    assert os.listdir(archive) == ["results"]
    assert read_tree(archive / "results") == expected
    assert_report_matches(archive.parent / "report", expected, is_finished=False)
    # The list of an unfinished job also names one file that does not exist.
    command = ["sha256sum", "--ignore-missing", "-c", archive.parent / "report.sha256"]
    checked_count = subprocess.check_output(command).count(b": OK\n")
    assert checked_count == sum(stat.S_ISREG(mode) for mode, *_ in expected.values())


@pytest.mark.sanitizer
def test_changes_after_the_precopy_leave_nothing_stale(store, job, archive):
    names = ("kept", "rewritten", "deleted", "old/moved", "excluded.scratch")
    directory = write_files(store.mounts[1] / "out", dict.fromkeys(names, 5_000_000))
    wait_until(lambda: len(list_precopies(archive)) == 4)
    assert not (archive / "results").exists()
    (directory / "deleted").unlink()
    wait_until(lambda: len(list_precopies(archive)) == 3)
    (directory / "old").rename(directory / "new")
    (directory / "rewritten").write_bytes(bytes(5_000_000))
    expected = read_tree(directory)
    del expected["excluded.scratch"]
    job.terminate()
    output = wait_for_exit(job, 128 + signal.SIGTERM).stderr
    # A pass may have copied "rewritten" again before the signal.
    assert "(2 copied in the background" in output or "(3 copied in the background" in output
    assert_only_results_remain(archive, expected)


@pytest.mark.sanitizer
def test_each_name_of_a_file_gets_its_own_current_copy(store, job, archive):
    directory = write_files(store.mounts[1] / "out", {"kept": 5_000_000, "old/rewritten": 1000})
    links = {"second": "kept", "old/kept": "kept", "deleted": "kept", "replaced": "kept",
             "rewritten": "old/rewritten"}
    for name, source in links.items():
        os.link(directory / source, directory / name)
    wait_until(lambda: len(list_precopies(archive)) == 7)
    (directory / "deleted").unlink()
    write_files(directory, {"other": 2000})
    (directory / "other").rename(directory / "replaced")
    (directory / "second").rename(directory / "third")
    (directory / "old/rewritten").write_text("through the other name")
    os.link(directory / "kept", directory / "late")
    expected = read_tree(directory)
    job.terminate()
    wait_for_exit(job, 128 + signal.SIGTERM)
    assert_only_results_remain(archive, expected)
    assert (archive / "results/kept").stat().st_nlink == 1


def test_names_of_an_unchanged_file_are_all_published_from_precopies(store, job, archive):
    directory = write_files(store.mounts[1] / "out", {"first": 5_000_000, "a/x": 1, "b/x": 1})
    for name in ("second", "a/first", "b/first"):
        os.link(directory / "first", directory / name)
    wait_until(lambda: len(list_precopies(archive)) == 6)
    expected = read_tree(directory)
    job.terminate()
    assert "(6 copied in the background" in wait_for_exit(job, 128 + signal.SIGTERM).stderr
    assert_only_results_remain(archive, expected)


@pytest.mark.parametrize("staging", ["overlapped", "blocking"])
def test_sockets_and_fifos_are_named_and_do_not_fail_the_job(store, archive, tmp_path, staging):
    script = ("import os, socket\n"
              "os.chdir(os.environ['MAYFLY_ROOT']); os.makedirs('out/tmp'); os.chdir('out')\n"
              "open('result', 'w').close()\n"
              "socket.socket(socket.AF_UNIX).bind('tmp/listener')\n"
              "os.mkfifo('fifo')\n")
    result = store.run_job(3, "--staging", staging, "--stage-out", "/out", archive / "results",
                           "--report", tmp_path / "report", "--", sys.executable, "-c", script)
    for path in ("tmp/listener", "fifo"):
        assert f'left out "{path}", which is a FIFO or a socket' in result.stderr
    tree = read_tree(archive / "results")
    assert sorted(tree) == ["result", "tmp"]
    assert_report_matches(tmp_path / "report", tree)


def test_daemons_remove_the_precopies_after_run_and_its_node_die(store, job, archive):
    directory = write_files(store.mounts[1] / "out", {str(index): 1000 for index in range(40)})
    wait_until(lambda: len(list_precopies(archive)) == 40)
    expected = read_tree(directory)
    job.kill()
    store.kill_node(0)
    store.assert_nothing_left(timeout_seconds=90)
    assert_only_results_remain(archive, expected)


@pytest.mark.parametrize("rank, is_killed", [(0, True), (1, False)], ids=["kill", "pause"])
def test_promise_checker_finds_every_acknowledged_write_in_the_archive(
    store, job, archive, tmp_path, rank, is_killed
):
    def start_checker(command, directory, node_index):
        arguments = [command, directory, tmp_path / "logs", f"--node={node_index}", "--nodes=2"]
        return subprocess.Popen(
            [sys.executable, "-m", "tools.promise_checker", *arguments], cwd=REPOSITORY_ROOT
        )

    def wait_for_new_precopies():
        earlier_precopies = list_precopies(archive)
        wait_until(lambda: len(list_precopies(archive) - earlier_precopies) >= 10, 60)

    (tmp_path / "logs").mkdir()
    recorders = [
        start_checker("record", store.mounts[2 + index] / "out", index) for index in (0, 1)
    ]
    try:
        wait_for_new_precopies()
        (store.kill_node if is_killed else store.pause_node)(rank)
        store.wait_until_protected(3)
        wait_for_new_precopies()
        if not is_killed:
            store.resume_node(rank)
    finally:
        for recorder in recorders:
            recorder.terminate()
            recorder.wait(60)
    # Opening the directories makes their times include the last changes of the other node.
    assert list(os.walk(store.mounts[2] / "out"))
    expected = read_tree(store.mounts[2] / "out")
    job.terminate()
    assert "copied in the background" in wait_for_exit(job, 128 + signal.SIGTERM).stderr
    assert_only_results_remain(archive, expected)
    assert start_checker("read-back", archive / "results", 0).wait(60) == 0
    history = load_history(tmp_path / "logs")
    assert any(operation.is_final and operation.reads for operation in history)
    assert check_history(history, Scenario()) == []
