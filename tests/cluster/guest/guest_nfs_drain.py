"""Precopies, their recovery and checkpoints on NFS, where each node has its own cache."""

import os
import subprocess

import pytest

from support.nfs import NfsCluster
from support.posix import MIB
from support.precopies import kill_job, read_contents, wait_until_saved, write_contents
from support.store import Store, wait_for_exit
from support.system import wait_until

TIMEOUT_SECONDS = 120
RESULTS = {f"scan{index % 3}/deep/{index}": f"result {index}".encode() for index in range(9)}


@pytest.fixture(scope="module")
def nfs(tmp_path_factory):
    return NfsCluster(tmp_path_factory.mktemp("nfs"))


def start_job(nfs, store, *options):
    """Starts a job whose COMMAND does nothing until `finish_job`."""
    state = store.directory.with_name(f"{store.directory.name}-command")
    script = f"touch {state}; while [ -e {state} ]; do sleep 0.2; done"
    job = store.spawn_cli("run", *store.get_options(3), *nfs.attach_store(store), *options, "--",
                          "sh", "-c", script)
    wait_until(lambda: state.exists() or job.poll() is not None, TIMEOUT_SECONDS)
    assert job.poll() is None, job.communicate()
    store.mounts = store.get_mounts()
    return job


def finish_job(store, job):
    store.directory.with_name(f"{store.directory.name}-command").unlink()
    return wait_for_exit(job)


def test_precopies_are_published_and_leave_nothing(nfs, store):
    (nfs.server / "published").mkdir()
    nfs.cache_lookups("published/results", RESULTS)
    job = start_job(nfs, store, "--stage-out", "/results", nfs.archive / "published/results")
    results = RESULTS | {"volume": os.urandom(9 * MIB)}
    write_contents(store.mounts[0] / "results", results)
    wait_until_saved(nfs.server / "published", results)

    errors = finish_job(store, job).stderr

    assert f"({len(results)} copied in the background" in errors
    assert read_contents(nfs.server / "published/results") == results
    assert not list((nfs.server / "published").rglob(".*"))


def test_recover_refuses_live_job_and_publishes_after_kill(nfs, store, tmp_path):
    output = nfs.archive / "recovered"
    (nfs.server / "recovered").mkdir()
    nfs.cache_lookups("recovered", RESULTS)
    job = start_job(nfs, store, "--stage-out", "/results", output, "--report", tmp_path / "report")
    write_contents(store.mounts[0] / "results", RESULTS)
    wait_until_saved(nfs.server / "recovered", RESULTS)
    assert "running" in store.run_cli("recover", output, expected_code=1).stderr

    kill_job(store, job)
    store.run_cli("recover", output)

    assert read_contents(nfs.server / "recovered") == RESULTS
    assert not list((nfs.server / "recovered").rglob(".*"))


def test_checkpoint_is_drained_and_restored(nfs, tmp_path):
    def make_generation(step):
        shards = {f"step{step}/shard{index}": f"{step} {index}".encode() for index in range(6)}
        return shards | {"latest": f"step {step}".encode()}

    def save_generation(store, step):
        directory = store.mounts[0] / "checkpoint"
        write_contents(directory, make_generation(step))
        subprocess.run(["rm", "-rf", directory / f"step{step - 1}"], check=True)
        wait_until(lambda: read_contents(nfs.server / "checkpoint") == make_generation(step),
                   TIMEOUT_SECONDS, poll_seconds=0.5)

    options = ["--checkpoint", "/checkpoint", nfs.archive / "checkpoint"]
    with Store(tmp_path / "killed") as store:
        job = start_job(nfs, store, *options)
        save_generation(store, 1)
        # The clients now know the names of the first generation, and that the next are missing.
        nfs.cache_lookups("checkpoint", [name for step in (1, 2) for name in make_generation(step)])
        save_generation(store, 2)
        kill_job(store, job)

    with Store(tmp_path / "requeued") as store:
        job = start_job(nfs, store, *options)
        assert read_contents(store.mounts[1] / "checkpoint") == make_generation(2)
        save_generation(store, 3)
        finish_job(store, job)
    assert read_contents(nfs.server / "checkpoint") == make_generation(3)
    assert not list((nfs.server / "checkpoint").rglob(".nfs*"))
