"""The first node, which leads the drain and runs the plan, is the only one without the archive."""

import contextlib
import os
import signal
import subprocess

import pytest

from support.staging import read_report
from support.system import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting requires root")

UNMOUNTING_SRUN = """#!/bin/bash
while [[ $1 == --* ]]; do shift; done
unshare --mount --propagation unchanged sh -c 'umount --lazy "$0" && exec "$@"' \\
  "$ARCHIVE" "$@" --rank 0 &
for rank in 1 2; do "$@" --rank $rank & done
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
