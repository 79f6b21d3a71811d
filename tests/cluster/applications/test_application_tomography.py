"""The scripts of examples/tomography, exactly as they are shipped."""

import json
import os
import shutil
import signal
import subprocess
import sys

import PIL.Image
import pytest
import tifffile

from application_fixtures import CLIENT_LAYOUTS
from support.precopies import write_contents
from support.system import BIN_DIRECTORY, REPOSITORY_DIRECTORY, signal_processes, wait_until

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


def test_pipeline_fails_if_workers_exit_with_0_and_write_nothing(tmp_path):
    example_directory = shutil.copytree(EXAMPLE_DIRECTORY, tmp_path / "example")
    (example_directory / "worker.py").write_text("")
    subprocess.run([sys.executable, "simulate_scans.py", tmp_path / "raw", "--rows=16"], check=True)
    pipeline = [sys.executable, example_directory / "pipeline.py", "--local", tmp_path]
    result = subprocess.run(pipeline, capture_output=True, text=True)
    assert result.returncode == 1
    assert result.stderr == "Stage normalize made no progress in 3 attempts\n"


def test_planner_removes_the_checkpoints_of_finished_slabs(tmp_path):
    subprocess.run([sys.executable, "simulate_scans.py", tmp_path / "raw", "--rows=32"], check=True)
    checkpoints = tmp_path / "checkpoints/scan_00000"
    write_contents(checkpoints, {"checkpoint_00000.tiff": b"", "checkpoint_00016.tiff": b""})
    write_contents(tmp_path / "earlier/scan_00000", {"volume_00000.tiff": b""})
    subprocess.run([sys.executable, "planner.py", tmp_path, "reconstruct", tmp_path / "earlier"],
                   check=True)
    assert os.listdir(checkpoints) == ["checkpoint_00016.tiff"]


class NightlyJob:
    """nightly.sbatch on 4 nodes with one worker each. There are two scans of two slabs."""

    def __init__(self, slurm):
        self.slurm = slurm
        self.archive = slurm.shared_directory / "night"
        example_directory = slurm.repository_directory / "examples/tomography"
        slurm.run_as_user(sys.executable, example_directory / "simulate_scans.py",
                          self.archive / "raw", "--rows=32")
        self.job = slurm.submit_job(
            "--nodes=4", "--ntasks-per-node=1", f"--chdir={example_directory}",
            f"--output={slurm.shared_directory}/slurm-%j.out",
            example_directory / "nightly.sbatch", self.archive,
            environment={
                "PYTHON": sys.executable,
                "PYTHONPATH": slurm.repository_directory / "build/scikit-image",
                "MAYFLY_STATE_DIR": "/tmp/state",
                "STORE_MEMORY": "128MiB",
                "STORE_DISK": "1GiB",
                "STORE_DISK_DIR": "/media",
                "STORE_INTERFACE": "eth0",
            })

    def run_in_store(self, script):
        """Runs a shell script on the batch host, in the store's root."""
        options = {"node_name": "node0", "environment": {"MAYFLY_STATE_DIR": "/tmp/state"}}
        status = json.loads(self.slurm.run_as_user("mayfly", "status", "--json", **options).stdout)
        self.slurm.run_as_user("sh", "-ec", f'cd "$0"; {script}', status["nodes"][0]["mount"],
                               **options)

    def wait_for_file(self, path):
        self.job.wait_for_output("Stage reconstruct, attempt 1")
        self.run_in_store(f"until [ -e {path} ]; do sleep 0.02; done")

    def signal_processes(self, node_name, process_name, signal_number):
        processes = self.slurm.hosts[node_name].find_processes()
        signal_processes([pid for pid in processes if processes[pid] == process_name],
                         signal_number)

    def assert_completes_like_plain_run(self, plain_directory):
        (plain_directory / "raw").symlink_to(self.archive / "raw")
        pipeline = [sys.executable, "pipeline.py", "--workers-per-node=4", "--local"]
        subprocess.run([*pipeline, plain_directory], check=True)
        assert self.job.wait_for_end() == "COMPLETED"
        wait_until(lambda: not self.slurm.find_leftovers())
        self.slurm.run_as_user("mayfly", "verify", self.archive / "stage-out-1.jsonl")
        subprocess.run(["diff", "-r", plain_directory / "results", self.archive / "results"],
                       check=True)
        assert_shows_phantom(self.archive / "results/scan_00001", middle_row=16)


class TestNightlyJob:
    # The last worker, which runs on the last node, writes this checkpoint.
    LAST_CHECKPOINT = "checkpoints/scan_00001/checkpoint_00016.tiff"

    def test_job_outlives_the_power_loss_of_a_node(self, start_slurm, tmp_path):
        night = NightlyJob(start_slurm(4, SlurmdTimeout=20))
        night.wait_for_file(self.LAST_CHECKPOINT)
        night.slurm.power_off_node("node3")
        night.assert_completes_like_plain_run(tmp_path)
        assert "Stage reconstruct, attempt 2: 3 nodes" in night.job.read_output()
        assert "Resuming at row" in night.job.read_output()

    def test_job_outlives_the_daemon_of_the_batch_host(self, start_slurm, tmp_path):
        night = NightlyJob(start_slurm(4))
        night.wait_for_file("checkpoints/scan_00000/checkpoint_00000.tiff")
        night.signal_processes("node0", "mayfly-data", signal.SIGKILL)
        night.assert_completes_like_plain_run(tmp_path)
        assert "Stage reconstruct, attempt 2: 3 nodes" in night.job.read_output()

    def test_job_resumes_after_the_power_loss_of_the_batch_host(self, start_slurm, tmp_path):
        night = NightlyJob(start_slurm(5))
        night.wait_for_file(self.LAST_CHECKPOINT)
        night.signal_processes("node3", "python3", signal.SIGSTOP)
        # The other workers finish. A commit of the checkpoints includes their results.
        night.run_in_store("""
            until [ $(find results -type f | wc -l) = 4 ]; do sleep 0.1; done
            touch checkpoints/marker""")
        wait_until((night.archive / "checkpoints/marker").exists, TIMEOUT_SECONDS)
        night.slurm.power_off_node("node0")
        night.slurm.remove_node("node0")
        night.assert_completes_like_plain_run(tmp_path)
        assert night.job.get_field("Restarts") == "1"
        assert "Stage reconstruct, attempt 1: 4 nodes run 1 tasks" in night.job.read_output()
        assert "Resuming at row" in night.job.read_output()

    def test_signal_before_the_time_limit_stages_out(self, start_slurm):
        night = NightlyJob(start_slurm(4))
        night.job.wait_for_output("Stage normalize")
        night.run_in_store("printf result > results/finished")
        night.job.cancel("--batch", "--signal=TERM")
        night.job.wait_for_end()
        assert night.job.get_field("ExitCode") == "143:0"
        assert (night.archive / "results/finished").read_text() == "result"
        wait_until(lambda: not night.slurm.find_leftovers())
