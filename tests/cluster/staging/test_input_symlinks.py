"""A staged-in symlink leads to the same file as in the archive, and is staged out as it was."""

import os

import pytest

from support.expected_failures import require_success
from support.precopies import write_contents

both_staging_modes = pytest.mark.parametrize("staging_mode", ["blocking", "overlapped"])


@pytest.fixture
def archive(tmp_path):
    path = tmp_path / "archive"
    write_contents(path, {"detector/frames": b"frames\n", "raw/dark": b"dark\n",
                          "raw/scan/deep/flat": b"flat\n"})
    return path


def create_symlinks(directory, targets):
    for name, target in targets.items():
        (directory / name).symlink_to(target)


def read_symlinks(directory):
    return {str(path.relative_to(directory)): os.readlink(path)
            for path in directory.rglob("*") if path.is_symlink()}


def run_in_store(store, script, *options):
    """Returns the words that `script` prints."""
    command = ["sh", "-ec", f'cd "$MAYFLY_ROOT"; {script}']
    return store.run_job(2, *options, "--", *command).stdout.split()


@both_staging_modes
def test_symlinks_that_leave_the_tree_resolve(store, archive, tmp_path, staging_mode):
    targets = {
        "scan/direct": "../../detector/frames",
        "scan/directory": "../../detector/",
        "chain": "scan/direct",
        "through_directory": "scan/directory/frames",
        "scan/deep/top": "../..",
        "through_parent": "scan/deep/top/../detector/frames",
        "outer_chain": "../alias",
        "absolute": f"{archive}/.//.//./detector/frames",
        "reentering": "../raw/dark",
        "shortcut": "scan/deep",
        "inside": "shortcut/../../dark",
        "dangling": "../missing",
    }
    create_symlinks(archive / "raw", targets)
    create_symlinks(archive, {"alias": "detector/frames"})
    # The links resolve from the real directory, not from this name of it.
    create_symlinks(tmp_path, {"latest": "archive/raw"})
    script = """cd input; cat scan/direct chain through_directory through_parent outer_chain
                cat absolute reentering; readlink inside dangling"""
    words = run_in_store(store, script, "--staging", staging_mode, "--report", tmp_path / "report",
                         "--stage-in", tmp_path / "latest", "/input",
                         "--stage-out", "/input", tmp_path / "output")
    assert words == [*["frames"] * 6, "dark", targets["inside"], targets["dangling"]]
    assert read_symlinks(tmp_path / "output") == targets
    store.run_cli("verify", tmp_path / "report")


@both_staging_modes
@pytest.mark.parametrize("source, destination, expected", [
    ("detector", "/detector", "changed"),  # The layouts agree, so the link uses the store's copy.
    ("detector", "/elsewhere", "frames"),
    ("decoy", "/detector", "frames"),
])
def test_symlink_into_another_staged_tree(store, archive, staging_mode, source, destination,
                                          expected):
    write_contents(archive, {"decoy/frames": b"decoy\n"})
    create_symlinks(archive, {"raw/scan/link": "../../detector/frames"})
    words = run_in_store(store, f"echo changed > .{destination}/frames; cat raw/scan/link",
                         "--staging", staging_mode, "--stage-in", archive / "raw", "/raw",
                         "--stage-in", archive / source, destination)
    assert words == [expected]


@both_staging_modes
def test_symlink_to_an_excluded_file_resolves(store, archive, staging_mode):
    create_symlinks(archive / "raw", {"excluded": "scan/deep/flat", "scan/included": "../dark"})
    words = run_in_store(store, "cat raw/excluded; readlink raw/scan/included", "--staging",
                         staging_mode, "--stage-in", archive / "raw", "/raw", "--exclude", "deep/")
    assert words == ["flat", "../dark"]


@both_staging_modes
def test_symlink_that_cannot_be_kept_fails_the_stage_in(store, archive, staging_mode):
    create_symlinks(archive, {"raw/long": "./" * 2035 + "../detector/frames"})
    job = store.run_job(2, "--staging", staging_mode, "--stage-in", archive / "raw", "/raw",
                        "--", "sh", "-c", 'ls "$MAYFLY_ROOT/raw"', expected_code=122)
    assert f'failed: "{archive}/raw/long"' in job.stderr


def test_stage_in_command_reports_the_target_in_the_archive(store, archive, tmp_path):
    create_symlinks(archive, {"raw/link": "../detector/frames"})
    store.start(2)
    store.run_cli("stage-in", archive / "raw", "/raw", "--report", tmp_path / "report")
    assert (store.mounts[1] / "raw/link").read_text() == "frames\n"
    store.run_cli("verify", tmp_path / "report")


@pytest.mark.parametrize("filler_count", [0, 100])
def test_symlink_to_an_unlisted_file_resolves(store, archive, tmp_path, filler_count):
    create_symlinks(archive / "raw", {"to_unlisted": "scan/deep/flat", "to_listed": "dark"})
    fillers = {f"{index:0200}": b"" for index in range(filler_count)}
    write_contents(archive / "raw", fillers)
    (tmp_path / "list").write_text("\n".join(["to_unlisted", "to_listed", "dark", *fillers]))
    store.start(2)
    store.run_cli("stage-in", archive / "raw", "/raw", "--files-from", tmp_path / "list")
    directory = store.mounts[1] / "raw"
    assert (directory / "to_unlisted").read_text() == "flat\n"
    assert (directory / "to_listed").read_text() == "dark\n"
    assert (os.readlink(directory / "to_listed") == "dark") == (filler_count == 0)


def test_restored_symlinks_lead_where_they_did(store, archive):
    create_symlinks(archive, {"raw/link": "../detector/frames"})
    options = ["--stage-in", archive / "raw", "/raw", "--checkpoint", "/jobs/state",
               archive / "state"]
    run_in_store(store, """mkdir -p jobs/state; cp -P raw/link jobs/state/input
                           ln -s ../detector/frames jobs/state/own""", *options)
    words = run_in_store(store, """mkdir jobs/detector; echo own > jobs/detector/frames
                                   cat jobs/state/input jobs/state/own""", *options)
    assert words == ["frames", "own"]


@both_staging_modes
def test_symlink_to_a_checkpoint_leads_to_the_store(store, archive, staging_mode):
    (archive / "state").mkdir()
    create_symlinks(archive, {"raw/state": "../state"})
    for attempt in "first", "second":
        words = run_in_store(store, f"mkdir -p state; echo {attempt} > raw/state/x; cat state/x",
                             "--staging", staging_mode, "--stage-in", archive / "raw", "/raw",
                             "--checkpoint", "/state", archive / "state")
        assert words == [attempt]


def test_symlink_into_a_filtered_tree_leads_to_the_store(store, archive):
    (archive / "detector/old.bak").write_text("excluded")
    create_symlinks(archive, {"raw/link": "../detector/frames", "raw/old": "../detector/old.bak"})
    words = run_in_store(store, "echo changed > raw/link; cat detector/frames raw/old",
                         "--stage-in", archive / "raw", "/raw",
                         "--stage-in", archive / "detector", "/detector", "--exclude", "*.bak")
    assert words == ["changed", "excluded"]
    assert (archive / "detector/frames").read_text() == "frames\n"


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a symlink that leaves the staged tree leads to the archive's file")
def test_write_through_a_symlink_does_not_change_the_archive(store, archive):
    create_symlinks(archive / "raw", {"link": "../detector/frames"})
    with require_success():
        run_in_store(store, "echo new > raw/link || true", "--stage-in", archive / "raw", "/raw")
    assert (archive / "detector/frames").read_text() == "frames\n"
