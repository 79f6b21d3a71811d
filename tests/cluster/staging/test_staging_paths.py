"""Staging to and from paths that are aliases of each other, or that a report has too."""

import os
import subprocess

import pytest

from support.posix import MIB
from support.precopies import read_contents, write_contents
from support.staging import read_failures, read_report, write_files
from support.system import BIN_DIRECTORY


@pytest.fixture
def archive(tmp_path):
    (tmp_path / "archive").mkdir()
    return tmp_path / "archive"


@pytest.fixture
def bind_mount(tmp_path, archive):
    """A second mount of `archive`."""
    path = tmp_path / "bind"
    path.mkdir()
    if subprocess.run(["mount", "--bind", archive, path], timeout=60).returncode != 0:
        pytest.skip("a bind mount requires root")
    yield path
    subprocess.run(["umount", "--lazy", path], check=True, timeout=60)


@pytest.mark.parametrize("kind", ["symlink", "parent", "bind_mount"])
def test_two_files_for_one_path_with_two_spellings_are_both_saved(request, store, archive, kind):
    if kind == "bind_mount":
        alias = request.getfixturevalue("bind_mount") / "run"
    else:
        alias = archive / ("latest" if kind == "symlink" else "../archive/run")
    script = ('ln -s run "$0/latest"; cd "$MAYFLY_ROOT"; mkdir a b;'
              'printf A > a/same; printf B > b/same')
    store.run_job(2, "--stage-out", "/a", archive / "run", "--stage-out", "/b", alias,
                  "--", "sh", "-c", script, archive, expected_code=123)
    assert sorted(read_contents(archive / "run/.mayfly-partial").values()) == [b"A", b"B"]


def test_stage_out_into_an_alias_of_the_checkpoint_directory_is_refused(store, archive):
    (archive.parent / "link").symlink_to(archive)
    result = store.run_job(2, "--checkpoint", "/state", archive, "--stage-out", "/out",
                           archive.parent / "link", "--", "true", expected_code=2)
    assert "overlaps" in result.stderr


def test_results_with_the_paths_of_reports_are_saved_elsewhere(store, archive):
    script = 'mkdir "$MAYFLY_ROOT/out"; for name; do printf $name > "$MAYFLY_ROOT/out/$name"; done'
    store.run_job(2, "--stage-out", "/out", archive, "--report", "report", "--summary", "sum.json",
                  "--checksum", "sha256", "--checksum-file", "../archive/list", "--",
                  "sh", "-c", script, "sh", "report", "list", "sum.json", "other",
                  cwd=archive, expected_code=123)
    assert read_failures(archive / "report").keys() == {"report", "list", "sum.json"}
    for name, line in read_report(archive / "report").items():
        assert (archive / line.get("saved_path", name)).read_text() == name


def test_checkpoint_file_with_the_path_of_the_summary_is_not_committed(store, archive):
    script = 'mkdir "$MAYFLY_ROOT/state"; printf state > "$MAYFLY_ROOT/state/sum.json"'
    store.run_job(2, "--checkpoint", "/state", archive, "--summary", archive / "sum.json",
                  "--", "sh", "-c", script, expected_code=123)
    assert list(read_contents(archive / ".mayfly-partial").values()) == [b"state"]


@pytest.mark.parametrize("option", ["--stage-out", "--checkpoint"])
def test_symlinks_through_the_mount_outlive_the_job(store, archive, option):
    script = ('mkdir -p "$MAYFLY_ROOT/out/a/b"; cd "$MAYFLY_ROOT/out"; printf 1 > a/model;'
              'ln -s "$PWD/a/model" last; ln -s "$PWD/a/model" a/b/last; ln -s /etc other')
    store.run_job(2, option, "/out", archive, "--", "sh", "-c", script)
    assert os.readlink(archive / "last") == "a/model"
    assert os.readlink(archive / "other") == "/etc"
    assert (archive / "a/b/last").read_text() == "1"
    store.run_cli("recover", archive)


def test_partial_directory_is_as_accessible_as_its_parent(store, archive):
    archive.chmod(0o2770)
    script = 'mkdir "$MAYFLY_ROOT/out"; echo result > "$MAYFLY_ROOT/out/report"'
    store.run_job(2, "--stage-out", "/out", archive, "--report", archive / "report",
                  "--", "sh", "-c", script, expected_code=123, umask=0o022)
    (job_directory,) = (archive / ".mayfly-partial").iterdir()
    assert job_directory.parent.stat().st_mode == archive.stat().st_mode
    assert job_directory.stat().st_mode & 0o777 == 0o700


def test_stage_out_command_fails_the_result_with_the_path_of_its_report(start_store, archive):
    store = start_store(2)
    write_contents(store.mounts[0], {"report": b"result", "other": b"result"})
    store.run_cli("stage-out", "/", archive, "--report", archive / "report", expected_code=1)
    assert read_failures(archive / "report").keys() == {"report"}


def test_job_that_works_in_place_verifies_with_its_report_in_the_directory(store, archive):
    write_contents(archive, {"scan": b"projection"})
    report = archive / "report[1]"
    for _ in range(2):
        store.run_job(2, "--stage-in", archive, "/data", "--stage-out", "/data", archive,
                      "--report", report, "--summary", archive / "summary.json", "--", "true")
        store.run_cli("verify", report)


@pytest.mark.parametrize("kind", ["command", "bind_mount"])
def test_stage_out_keeps_input_that_has_not_arrived(request, store, archive, kind):
    original = (write_files(archive, {"scan": 24 * MIB}) / "scan").read_bytes()
    script = 'cd "$MAYFLY_ROOT/data" && mv scan original && printf new > scan'
    options = ["--archive-bandwidth", "24M", "--stage-in", archive, "/data"]
    if kind == "command":
        script += f' && "{BIN_DIRECTORY}/mayfly" stage-out /data "{archive}"'
    else:
        options += ["--stage-out", "/data", request.getfixturevalue("bind_mount")]
    store.run_job(3, *options, "--", "sh", "-c", script)
    assert read_contents(archive) == {"original": original, "scan": b"new"}


def test_sole_survivor_stages_out_beside_input_that_cannot_arrive(store, archive):
    original = (write_files(archive, {"scan": 24 * MIB}) / "scan").read_bytes()
    job = store.spawn_cli("run", *store.get_options(2), "--archive-bandwidth", "1M",
                          "--stage-in", archive, "/raw", "--", "sh", "-c", "echo; sleep 600")
    job.stdout.readline()
    write_contents(store.get_mounts()[0] / "out", {"volume": b"result", "scan": b"new"})
    store.run_cli("stage-out", "/out", archive / "first")
    store.kill_node(1)
    store.run_cli("stage-out", "/out", archive, expected_code=1)
    assert (archive / "volume").read_bytes() == b"result"
    assert (archive / "scan").read_bytes() == original
    job.terminate()
    job.wait(120)


@pytest.mark.parametrize("size", [10, 5 * MIB])
def test_stage_in_leaves_the_other_names_of_a_replaced_file_alone(start_store, archive, size):
    store = start_store(3)
    write_contents(store.mounts[0], {"raw/a": b"old"})
    os.link(store.mounts[0] / "raw/a", store.mounts[0] / "raw/b")
    os.link(store.mounts[0] / "raw/a", store.mounts[0] / "kept")
    write_files(archive, {"a": size, "b": size})
    store.run_cli("stage-in", archive, "/raw")
    assert (store.mounts[1] / "kept").read_bytes() == b"old"
    assert read_contents(store.mounts[1] / "raw") == read_contents(archive)
