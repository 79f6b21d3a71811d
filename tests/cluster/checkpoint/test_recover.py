"""`mayfly recover` as a user runs it."""

from pathlib import Path

import pytest

from support.precopies import kill_job, read_contents, wait_until_saved, write_contents
from support.staging import read_failures, read_report, read_unfinished_cause
from support.store import wait_for_exit
from support.system import wait_until

RESULTS = {"volume": b"tonight's volume", "scan/slice": b"tonight's slice"}


@pytest.fixture
def archive(tmp_path):
    (tmp_path / "archive").mkdir()
    return tmp_path / "archive"


def start_job(store, archive, *options, results=RESULTS):
    """Returns a job whose `results` are precopied for `archive`/results."""
    job = store.spawn_cli("run", *store.get_options(2), "--stage-out", "/results",
                          archive / "results", *options, "--",
                          "sh", "-c", "echo started; while kill -0 $PPID; do sleep 0.2; done")
    assert job.stdout.readline() == "started\n"
    write_contents(store.get_mounts()[0] / "results", results)
    wait_until_saved(archive, results)
    return job


def test_live_job_is_refused_and_killed_job_is_published(store, archive, tmp_path):
    report = tmp_path / "report"
    job = start_job(store, archive, "--report", report)
    assert "running" in store.run_cli("recover", archive / "results", expected_code=1).stderr
    assert not (archive / "results").exists()
    kill_job(store, job)

    store.run_cli("recover", archive / "results")

    assert read_contents(archive / "results") == RESULTS
    assert not list(archive.rglob(".*"))
    assert read_unfinished_cause(report) and read_report(report).keys() == RESULTS.keys()
    assert "volume" not in store.run_cli("verify", report, expected_code=1).stderr
    (archive / "results/volume").write_bytes(RESULTS["volume"].upper())
    assert "volume" in store.run_cli("verify", report, expected_code=1).stderr


def test_existing_file_is_replaced_only_on_request(store, archive, tmp_path):
    write_contents(archive / "results", {"volume": b"last night"})
    kill_job(store, start_job(store, archive))
    (tmp_path / "link").symlink_to(archive / "results")

    store.run_cli("recover", "link", "--report", "first", cwd=tmp_path, expected_code=1)

    assert (archive / "results/volume").read_bytes() == b"last night"
    assert "--replace" in read_failures(tmp_path / "first")["volume"]

    store.run_cli("recover", "./results/", "--replace", "--report", "../second", cwd=archive)

    assert read_contents(archive / "results") == RESULTS
    assert not read_failures(tmp_path / "second")


@pytest.mark.parametrize("options", [[], ["--replace"]], ids=["plain", "replace"])
def test_newest_job_keeps_a_contested_name_in_later_recoveries(store, archive, options):
    (archive / "results").mkdir()
    for count, contents in enumerate([b"older", b"newer"], 1):
        job = start_job(store, archive, results={"volume": contents})
        wait_until(lambda: sum(b'"volume"' in path.read_bytes()
                               for path in archive.glob("results/.*/files-*")) == count)
        kill_job(store, job)

    store.run_cli("recover", archive / "results", *options)
    store.run_cli("recover", archive / "results", "--replace")

    assert (archive / "results/volume").read_bytes() == b"newer"
    assert list(read_contents(archive / "results/.mayfly-partial").values()) == [b"older"]


def test_file_that_is_newer_than_the_precopy_is_kept_when_it_is_replaced(store, archive):
    kill_job(store, start_job(store, archive))
    write_contents(archive / "results", {"volume": b"next night"})
    assert "warning" in store.run_cli("recover", archive / "results", "--replace").stderr
    assert (archive / "results/volume").read_bytes() == RESULTS["volume"]
    assert list(read_contents(archive / "results/.mayfly-partial").values()) == [b"next night"]


def test_directory_without_precopies_is_left_alone(store, archive):
    write_contents(archive, RESULTS)
    assert "has no precopies" in store.run_cli("recover", archive).stderr
    assert "nothing to recover" in store.run_cli("recover", archive / "a", expected_code=1).stderr
    assert read_contents(archive) == RESULTS


def test_pruned_checkpoint_fails_recovery_and_restart(store, archive):
    options = ["--checkpoint", "/state", archive, "--"]
    script = 'mkdir "$MAYFLY_ROOT/state"; cd "$MAYFLY_ROOT/state"; echo 1 > a; echo 2 > b'
    store.run_job(2, *options, "sh", "-c", script)
    (archive / "b").unlink()
    assert '"b" is missing' in store.run_cli("recover", archive, expected_code=1).stderr
    assert '"b" is missing' in store.run_job(2, *options, "true", expected_code=122).stderr
    (archive / ".mayfly-checkpoint/manifest.jsonl").unlink()
    store.run_job(2, *options, "sh", "-c", 'test -e "$MAYFLY_ROOT/state/a"')


@pytest.mark.parametrize("is_killed", [False, True])
def test_precopied_symlink_keeps_its_target_when_its_directory_is_renamed(store, archive, tmp_path,
                                                                          is_killed):
    proceed = tmp_path / "proceed"
    job = store.spawn_cli("run", *store.get_options(2), "--stage-out", "/out", archive, "--", "sh",
                          "-ec", f"""mkdir -p $MAYFLY_ROOT/out/current; cd $MAYFLY_ROOT/out
                          ln -s $MAYFLY_ROOT/out/current/volume current/latest
                          until [ -e {proceed} ]; do kill -0 $PPID; sleep 0.05; done
                          mv current old; mkdir current; echo new > current/volume
                          {"while kill -0 $PPID; do sleep 0.2; done" if is_killed else ""}""")

    def count_link_records():
        return sum(path.read_text().count("latest") for path in archive.glob(".mayfly-*/files-*"))

    wait_until(count_link_records)
    proceed.touch()
    if is_killed:
        wait_until(lambda: count_link_records() == 2)
        wait_until_saved(archive, {"current/volume": b"new\n"})
        kill_job(store, job)
        store.run_cli("recover", archive)
    else:
        wait_for_exit(job)
    assert (archive / "old/latest").readlink() == Path("../current/volume")


def test_existing_file_with_equal_contents_gets_the_mode_of_the_result(store, archive):
    write_contents(archive / "results", {"volume": RESULTS["volume"]})
    (archive / "results/volume").chmod(0o777)
    job = start_job(store, archive)
    expected = (store.get_mounts()[0] / "results/volume").stat()
    kill_job(store, job)

    store.run_cli("recover", archive / "results")

    actual = (archive / "results/volume").stat()
    assert (actual.st_mode, actual.st_mtime_ns) == (expected.st_mode, expected.st_mtime_ns)
    assert not list(archive.rglob(".*"))
