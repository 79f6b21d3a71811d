"""The preload library's check that a worker's mount path does not lead to the local disk."""

import os
import subprocess

import pytest

from support.preload import PRELOAD_LIBRARY

EXIT_NO_MOUNT = 125


def run_worker(root, script="/bin/true", **variables):
    """Returns the exit code of a shell on a host other than that of `mayfly run`."""
    environment = {"LD_PRELOAD": PRELOAD_LIBRARY, "OMPI_MAYFLY_CHECKED_ROOT": str(root),
                   "OMPI_MAYFLY_CHECKED_JOB": "", "OMPI_MAYFLY_LAUNCHING_HOST": "other-host"}
    return subprocess.run(["/bin/bash", "-c", script], env=environment | variables,
                          timeout=60).returncode


def test_local_directory_is_refused(tmp_path):
    assert run_worker(tmp_path, MAYFLY_ROOT=str(tmp_path)) == EXIT_NO_MOUNT


def test_symlink_to_a_directory_of_another_file_system_is_refused(tmp_path):
    target = f"/dev/shm/mayfly-test-{os.getpid()}"
    os.mkdir(target)
    try:
        (tmp_path / "mount").symlink_to(target)
        assert run_worker(tmp_path / "mount") == EXIT_NO_MOUNT
    finally:
        os.rmdir(target)


def test_container_with_another_root_starts(tmp_path):
    assert run_worker(tmp_path, MAYFLY_ROOT="/media") == 0


@pytest.mark.parametrize("variables", [
    {"ENVIRONMENT": "BATCH"}, {"OMPI_MAYFLY_CHECKED_JOB": "SLURM_JOB_ID=1"},
], ids=["from_login_host", "from_job"])
def test_submitted_job_starts(tmp_path, variables):
    script = "unset ENVIRONMENT SLURM_JOB_ID; /bin/true"
    assert run_worker(tmp_path, script, SLURM_JOB_ID="2", **variables) == 0
