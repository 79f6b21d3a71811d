"""The scripts of examples/tomography, exactly as they are shipped."""

import os
import signal
import subprocess
import sys

import PIL.Image
import pytest
import tifffile

from application_fixtures import CLIENT_LAYOUTS
from support.slurm import SlurmCluster
from support.system import BIN_DIRECTORY, REPOSITORY_DIRECTORY, wait_until

pytest_plugins = ["application_fixtures"]

EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "examples/tomography"
TIMEOUT_SECONDS = 400

# The phantom's attenuation at points (x, y) of its middle slice.
PHANTOM_ATTENUATIONS = {(0.85, 0): 0, (0.5, 0): 0.6, (-0.22, 0): 0.1, (0, 0.35): 1, (0, -0.35): 0.6}


@pytest.fixture(autouse=True)
def example_environment(store, monkeypatch):
    """Makes the scripts use the state directory of `store`, which checks for leftovers."""
    monkeypatch.chdir(EXAMPLE_DIRECTORY)
    monkeypatch.setenv("PATH", str(BIN_DIRECTORY), prepend=os.pathsep)
    monkeypatch.setenv("PYTHON", sys.executable)
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY_DIRECTORY / "build/scikit-image"))
    monkeypatch.setenv("MAYFLY_STATE_DIR", str(store.state_directory))


def assert_shows_phantom(scan_directory, middle_row):
    """`middle_row` must be the first of its slab."""
    image = tifffile.imread(scan_directory / f"volume_{middle_row:05d}.tiff")[0]
    pixels_per_unit = len(image) / 2
    for (x, y), expected in PHANTOM_ATTENUATIONS.items():
        row, column = round((1 - y) * pixels_per_unit), round((1 + x) * pixels_per_unit)
        attenuation = image[row - 3:row + 4, column - 3:column + 4].mean() * pixels_per_unit
        assert attenuation == pytest.approx(expected, abs=0.05)
    with PIL.Image.open(scan_directory / "slice.png") as preview:
        assert (preview.size, preview.getextrema()) == (image.shape, (0, 255))


@pytest.mark.parametrize("client_layout", ["fuse", "preload"])
def test_workers_of_a_killed_node_resume_from_checkpoints(tmp_path, client_layout):
    _, command_prefix = CLIENT_LAYOUTS[client_layout][0]
    command = ["./run_with_node_failure.sh", tmp_path / "output", *command_prefix]
    output = subprocess.check_output(command, text=True, timeout=TIMEOUT_SECONDS)
    assert "Stage reconstruct, attempt 2: 3 nodes" in output
    assert "Resuming at row" in output
    assert_shows_phantom(tmp_path / "output/archive/results/scan_00000", middle_row=32)


class TestNightlyJob:
    @pytest.fixture
    def archive(self, tmp_path):
        command = [sys.executable, "simulate_scans.py", tmp_path / "archive/raw", "--rows=32"]
        subprocess.run(command, check=True)
        return tmp_path / "archive"

    @pytest.fixture
    def slurm(self):
        with SlurmCluster(4) as cluster:
            yield cluster

    @pytest.fixture
    def job(self, store, slurm, archive):
        """The `sbatch --wait` process of a job whose pipeline has started."""
        log_path = archive / "job.log"
        options = ["--wait", "--nodes=4", "--ntasks-per-node=1", f"--output={log_path}"]
        variables = {
            "STORE_MEMORY": "128MiB",
            "STORE_DISK": "1GiB",
            "STORE_DISK_DIR": store.directory,
            "STORE_INTERFACE": "lo",
        }
        log_path.touch()
        with subprocess.Popen(
            ["sbatch", *options, "nightly.sbatch", archive],
            env={**os.environ, **slurm.environment, **variables},
        ) as process:
            try:
                wait_until(lambda: "Stage normalize" in log_path.read_text(), 60)
                yield process
            finally:
                process.kill()
                print(log_path.read_text())

    def test_job_outlives_a_node(self, store, slurm, archive, job, tmp_path):
        # The last worker, which runs on the last node, writes this checkpoint.
        checkpoint_path = store.get_mounts()[0] / "work/scan_00001/checkpoint_00016.tiff"
        daemon_pid = store.get_node(3)["pid"]
        wait_until(checkpoint_path.exists, TIMEOUT_SECONDS)
        os.kill(daemon_pid, signal.SIGKILL)
        slurm.remove_node("node3")
        assert job.wait(TIMEOUT_SECONDS) == 0
        assert "Stage reconstruct, attempt 2: 3 nodes" in (archive / "job.log").read_text()
        store.assert_nothing_left()
        store.run_cli("verify", archive / "stage-out-1.jsonl")

        (tmp_path / "raw").symlink_to(archive / "raw")
        pipeline = [sys.executable, "pipeline.py", "--workers-per-node=4", "--local", tmp_path]
        subprocess.run(pipeline, check=True)
        subprocess.run(["diff", "-r", tmp_path / "results", archive / "results"], check=True)
        assert_shows_phantom(archive / "results/scan_00001", middle_row=16)

    def test_signal_before_the_time_limit_stages_out(self, store, slurm, archive, job):
        results_directory = store.get_mounts()[0] / "results"
        wait_until(results_directory.exists, TIMEOUT_SECONDS)
        (results_directory / "finished").write_text("result")
        slurm.run_client("scancel", "--batch", "--signal=TERM", "1")
        assert job.wait(TIMEOUT_SECONDS) == 128 + signal.SIGTERM
        assert (archive / "results/finished").read_text() == "result"
        store.assert_nothing_left()
