"""Checkpointed jobs in which two entries share a path or an inode."""

import os

import pytest

from support.precopies import kill_job, wait_until_saved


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


@pytest.mark.parametrize("directory", ["in", "state"])
def test_commit_does_not_fail_an_input_that_is_a_hard_link(store, tmp_path, directory):
    """The commit would race with the background import of the link."""
    for name in ["in", "state"]:
        (tmp_path / name).mkdir()
    (tmp_path / "state/model").write_bytes(os.urandom(30 << 20))
    os.link(tmp_path / "state/model", tmp_path / directory / "link")
    job = store.run_job(2, *get_checkpoint_options(tmp_path), "--stage-in", tmp_path / "in", "/in",
                        "--archive-bandwidth", "8MB/s", "--", "sh", "-ec", f"""
        cd $MAYFLY_ROOT; rm state/model; echo 2 > state/next; echo 2 > state/DONE
        while test -e {tmp_path}/state/model; do sleep 0.05; done
        cmp {directory}/link {tmp_path}/{directory}/link""")
    assert "is a hard link of the checkpoint file" in job.stderr


def test_backup_of_a_checkpoint_by_hard_links_does_not_delay_the_command(store, tmp_path):
    for name in ["in", "state"]:
        (tmp_path / name).mkdir()
        (tmp_path / name / "model").write_bytes(b"1")
    os.link(tmp_path / "state/model", tmp_path / "backup")
    job = store.run_job(2, *get_checkpoint_options(tmp_path), "--stage-in", tmp_path / "in", "/in",
                        "--", "true")
    assert "waits for the stage-in" not in job.stderr
