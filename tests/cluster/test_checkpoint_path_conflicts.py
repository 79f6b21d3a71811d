"""Open bugs of checkpointed jobs in which two entries share a path or an inode."""

import os

import pytest

from support.precopies import kill_job, wait_until_saved


class KnownBugError(Exception):
    """Distinguishes the expected failure from one of the set-up."""


def get_checkpoint_options(directory):
    return ["--checkpoint", "/state", directory / "state", "--checkpoint-marker", "DONE"]


def test_restart_publishes_a_committed_directory_that_a_file_has_replaced(store, tmp_path):
    arguments = [*get_checkpoint_options(tmp_path), "--stage-out", "/out", tmp_path / "out",
                 "--", "sh", "-ec"]
    (tmp_path / "out").mkdir()
    job = store.spawn_cli("run", *store.get_options(2), *arguments, f"""
        cd $MAYFLY_ROOT; mkdir -p state out/scan; echo 1 > out/scan/slice; echo 1 > state/DONE
        until test -e {tmp_path}/state/DONE; do sleep 0.05; done
        rm -r out/scan; echo replacement > out/scan; echo replaced; cd /
        while kill -0 $PPID; do sleep 0.2; done""")
    assert job.stdout.readline() == "replaced\n"
    wait_until_saved(tmp_path / "out", {"scan": b"replacement\n"})
    kill_job(store, job)
    store.run_job(2, *arguments, "mkdir $MAYFLY_ROOT/out")
    assert (tmp_path / "out/scan/slice").exists()


@pytest.mark.xfail(raises=KnownBugError, strict=False,
                   reason="journal/bugs/checkpoint-commit-fails-hard-linked-input.md")
def test_commit_does_not_fail_an_input_that_is_a_hard_link(store, tmp_path):
    """The commit races with the background import of the input."""
    for name in ["in", "state"]:
        (tmp_path / name).mkdir()
    (tmp_path / "in/model").write_bytes(os.urandom(30 << 20))
    os.link(tmp_path / "in/model", tmp_path / "state/model")
    job = store.run_job(2, *get_checkpoint_options(tmp_path), "--stage-in", tmp_path / "in", "/in",
                        "--archive-bandwidth", "8MB/s", "--", "sh", "-ec", f"""
        cd $MAYFLY_ROOT; rm state/model; echo 2 > state/next; echo 2 > state/DONE
        while test -e {tmp_path}/state/model; do sleep 0.05; done
        cmp in/model {tmp_path}/in/model""", expected_code=None)
    if "the file changed in the archive" in job.stderr:
        raise KnownBugError(job.stderr)
    assert job.returncode == 0, job.stderr
