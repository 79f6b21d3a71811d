"""One node lacks the archive's mount: by default the first, which leads the drain."""

import contextlib
import os
import signal
import subprocess

import pytest

from support.staging import read_report, read_tree, write_files
from support.system import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting requires root")

UNMOUNTING_SRUN = """#!/bin/bash
while [[ $1 == --* ]]; do shift; done
for rank in 0 1 2; do
  if [[ ${CHANGED_RANKS:-0} != *$rank* ]]; then "$@" --rank $rank & continue; fi
  unshare --mount --uts --propagation unchanged \\
    sh -c "${CHANGE:-umount --lazy}"' "$0" && exec "$@"' "$ARCHIVE" "$@" --rank $rank &
done
wait
"""


@pytest.fixture
def archive(store, tmp_path):
    """The store's mounts propagate between the namespaces, and the archive's unmount does not."""
    path = tmp_path / "site/archive"
    path.mkdir(parents=True)
    (tmp_path / "srun").write_text(UNMOUNTING_SRUN)
    (tmp_path / "srun").chmod(0o755)
    store.environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "ARCHIVE": str(path)}
    with contextlib.ExitStack() as cleanup:
        for arguments in [("--bind", "--make-shared", tmp_path, tmp_path),
                          ("--bind", "--make-private", path.parent, path.parent),
                          ("-t", "tmpfs", "none", path)]:
            subprocess.run(["mount", *arguments], check=True, timeout=60)
            cleanup.callback(subprocess.run, ["umount", "--lazy", arguments[-1]], timeout=60)
        yield path


@pytest.mark.parametrize("options", [[], ["--no-preload"]], ids=["preload", "fuse"])
def test_other_holder_commits_and_stages_out(store, archive, options):
    script = 'cd "$MAYFLY_ROOT"; mkdir -p out state; echo 1 >out/a; echo 2 >state/b; sleep 600'
    process = store.spawn_cli(
        "run", *store.get_options(3), "--launcher", "slurm", *options, "--silence-timeout", "5s",
        "--stage-out", "/out", archive / "out", "--checkpoint", "/state", archive / "state",
        "--report", archive / "report", "--", "sh", "-c", script)
    wait_until(lambda: (archive / "state/b").exists() or process.poll() is not None, 60)
    assert process.poll() is None, process.stderr.read()
    os.killpg(process.pid, signal.SIGKILL)
    wait_until(lambda: "a" in read_report(archive / "report"), 60)
    assert (archive / "out/a").read_text() == "1\n"
    assert "another node takes over" in store.read_logs()
    store.assert_nothing_left(timeout_seconds=60)


@pytest.mark.parametrize("staging_mode", ["blocking", "overlapped"])
@pytest.mark.parametrize("rank", [0, 1, 2])
def test_empty_mount_point_is_not_taken_for_the_input(store, archive, staging_mode, rank):
    write_files(archive, {str(index): 10 for index in range(20)})
    store.environment["CHANGED_RANKS"] = str(rank)
    result = store.run_job(3, "--launcher", "slurm", "--staging", staging_mode,
                           "--stage-in", archive, "/raw", "--", "sh", "-c", 'ls "$MAYFLY_ROOT/raw"',
                           expected_code=122 if rank == 0 else 0)
    assert len(result.stdout.split()) == (0 if rank == 0 else 20)


@pytest.mark.parametrize("direction", ["in", "out"])
def test_job_does_not_start_if_only_other_hosts_have_the_mount(store, archive, direction):
    server = write_files(archive, {"scan": 10})
    mount_point = archive.parent / "mount_point"
    mount_point.mkdir()
    store.environment |= {"CHANGED_RANKS": "1 2", "CHANGE": f"mount --bind {server}",
                          "ARCHIVE": str(mount_point)}
    paths = [mount_point, "/data"] if direction == "in" else ["/", mount_point / "results"]
    result = store.run_job(3, "--launcher", "slurm", f"--stage-{direction}", *paths, "--",
                           "echo", "started", expected_code=122 if direction == "in" else 2)
    assert "the archive is not mounted on" in result.stderr
    assert not result.stdout and not os.listdir(mount_point)


def test_job_does_not_start_if_other_hosts_have_a_mount_on_top(store, archive):
    server = write_files(archive.parent / "server", {"scan": 10})
    store.environment |= {"CHANGED_RANKS": "1 2", "CHANGE": f"mount --bind {server}"}
    result = store.run_job(3, "--launcher", "slurm", "--stage-out", "/", archive / "results",
                           "--", "true", expected_code=2)
    assert "the archive is not mounted on" in result.stderr


def test_login_host_without_the_mount_does_not_restart_a_checkpoint(store, archive):
    write_files(archive, {"state/step": 10})
    mount_point = archive.parent / "mount_point"
    mount_point.mkdir()
    store.environment |= {"CHANGED_RANKS": "0 1 2", "ARCHIVE": str(mount_point),
                          "CHANGE": f"hostname compute && mount --bind {archive}"}
    result = store.run_job(3, "--launcher", "slurm", "--checkpoint", "/state",
                           mount_point / "state", "--", "true", expected_code=2)
    assert "the archive is not mounted on" in result.stderr


def test_node_without_a_mount_below_the_directory_leaves_it_to_the_others(store, archive):
    write_files(archive, {f"{index}/scan": 10 for index in range(20)})
    expected = {path.replace("scan", name) for path in read_tree(archive)
                for name in ("scan", "volume")}
    store.environment["CHANGED_RANKS"] = "2"
    script = 'for path in "$MAYFLY_ROOT"/data/archive/*; do mv "$path/scan" "$path/volume"; done'
    store.run_job(3, "--launcher", "slurm", "--stage-in", archive.parent, "/data",
                  "--stage-out", "/data", archive.parent, "--", "sh", "-c", script)
    assert read_tree(archive).keys() == expected
