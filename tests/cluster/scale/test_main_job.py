"""The whole nightly run: bring-up, stage-in, all phases, stage-out and teardown."""

import os
import pwd
import shlex
import sys
import tempfile
from pathlib import Path

import pytest

from support.main_job import NODE_COUNT, run_main_job
from support.ports import reserve_port
from support.slurm import SlurmCluster
from support.store import Store
from support.unprivileged import copy_programs, get_unprivileged_prefix

# One worker runs them in turn, since each needs over 6 GiB of disk space.
pytestmark = pytest.mark.xdist_group("main_job")


@pytest.fixture
def archive():
    """An archive directory that is removed after the test, since it grows past 1 GB."""
    with tempfile.TemporaryDirectory() as directory:
        yield Path(directory)


def get_kill_options(rank, kills_supervisor=False):
    """Returns benchmark options that kill a node while the intermediates are being written.

    The supervisor is the launcher's task, and the parent of the process that holds the data.
    """
    if rank is None:
        return []
    script = f"import json, sys; print(json.load(sys.stdin)['nodes'][{rank}]['pid'])"
    command = f"pid=$(mayfly status --json | {shlex.join([sys.executable, '-c', script])})"
    command += " && kill -KILL $pid"
    if kills_supervisor:
        command += " $(sed -n 's/^PPid://p' /proc/$pid/status)"
    return [
        "--tolerate-node-loss",
        "--midpoint-phase=write-intermediates",
        f"--midpoint-command={command}",
    ]


def get_lost_rank(report):
    return report["lost_node"] and report["lost_node"]["index"]


def run_launched_job(store, archive, launcher, task_command, rank_variable, killed_rank, prefix=()):
    """Runs the job with one launcher task of workers for each node, on that node's mount."""
    script = f'exec "$@" "$(echo "$MAYFLY_MOUNTS" | cut -d: -f$(({rank_variable} + 1)))"'
    with reserve_port() as port:
        return run_main_job(
            store,
            archive,
            store_options=["--launcher", launcher],
            worker_prefix=[*task_command, "-n", NODE_COUNT, "sh", "-c", script, "sh"],
            bench_options=[
                f"--coordinator=127.0.0.1:{port}",
                *get_kill_options(killed_rank, kills_supervisor=True),
            ],
            prefix=prefix,
        )


@pytest.mark.parametrize("killed_rank", [None, pytest.param(0, marks=pytest.mark.sanitizer), 5])
def test_local_launcher(store, archive, killed_rank):
    report = run_main_job(store, archive, bench_options=get_kill_options(killed_rank))
    assert get_lost_rank(report) == killed_rank


@pytest.mark.parametrize("killed_rank", [None, 0, 5])
def test_mpi_launcher(store, archive, killed_rank):
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
    report = run_launched_job(store, archive, "mpi", mpirun, "OMPI_COMM_WORLD_RANK", killed_rank)
    assert get_lost_rank(report) == killed_rank


@pytest.mark.parametrize("killed_rank", [None, 0, 5])
def test_slurm_launcher(store, archive, killed_rank):
    salloc = ["salloc", "--no-kill", f"--nodes={NODE_COUNT}"]
    with SlurmCluster(NODE_COUNT) as slurm:
        store.environment.update(slurm.environment)
        report = run_launched_job(
            store, archive, "slurm", ["srun"], "SLURM_PROCID", killed_rank, prefix=salloc
        )
    assert get_lost_rank(report) == killed_rank


@pytest.mark.skipif(os.geteuid() != 0, reason="every other test already runs without root")
def test_user_who_is_not_root(archive, tmp_path, monkeypatch):
    user = pwd.getpwnam("nobody")
    bin_directory = copy_programs(archive, "mayfly-bench", monkeypatch)
    with Store(archive / "store") as store:
        for directory in [archive, store.directory]:
            os.chown(directory, user.pw_uid, user.pw_gid)
        store.environment["PATH"] = f"{bin_directory}:{os.defpath}"
        run_main_job(store, archive, prefix=get_unprivileged_prefix(user, tmp_path))
    assert (archive / "output/results").stat().st_uid == user.pw_uid
