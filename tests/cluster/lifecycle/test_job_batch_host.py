"""A pause, partition or power loss of the host of `mayfly run`, under real Slurm."""

import shutil
import time

import pytest

from support.expected_failures import require_success
from support.system import wait_until

# The worker on node2 closes files until `stop` exists. Then COMMAND waits for `proceed`.
WORKER = """
cd $MAYFLY_ROOT && mkdir results && echo note > notes || exit
for ((index = 0; ; ++index)); do
  echo $index > results/$index || exit
  echo >> ~/progress
  [ -e ~/stop ] && exit; sleep 0.2
done
"""
# Saves a result after SIGTERM, and then tries to outlive the store.
HANDLER = """
trap 'sleep 1; mkdir -p $MAYFLY_ROOT/results; echo saved > $MAYFLY_ROOT/results/handler
      cd /; while [ -e $MAYFLY_ROOT/results ]; do sleep 0.1; done; touch ~/outlived_store
      exit' TERM
"""
KILL_WAIT_SECONDS = 30
SCRIPT = """
exec mayfly run --interface eth0 --memory 128M --disk 256M --disk-dir /media --grace-period 5s {} \
  --stage-out /results results -- bash -ec '
    srun --overlap --nodes 1 --ntasks 1 --nodelist node2 bash worker
    until [ -e proceed ]; do sleep 0.1; done'
"""


def count_closed_files(slurm):
    path = slurm.shared_directory / "progress"
    return len(path.read_text()) if path.exists() else 0


def start_job(slurm, options="", *sbatch_options, worker=WORKER):
    (slurm.shared_directory / "worker").write_text(worker)
    job = slurm.submit_job("--nodes=4", "--no-kill", *sbatch_options,
                           script=SCRIPT.format(options))
    wait_until(lambda: count_closed_files(slurm), 60)
    return job


def wait_until_store_has_ended(slurm, job):
    wait_until(lambda: job.get_field("JobState") != "RUNNING", 90, poll_seconds=0.2)
    wait_until(lambda: not slurm.find_leftovers(), 60, poll_seconds=0.2)


def assert_closed_files_archived(slurm):
    for index in range(count_closed_files(slurm)):
        assert (slurm.shared_directory / f"results/{index}").read_text() == f"{index}\n"


@pytest.mark.parametrize("fault", ["pause_node", "isolate_node"])
def test_workers_outlast_a_silence_longer_than_the_timeout(start_slurm, fault):
    slurm = start_slurm(4)
    job = start_job(slurm, "--silence-timeout 10s")
    getattr(slurm, fault)("node0")
    expected_count = count_closed_files(slurm) + 100  # Takes at least 20 s.
    wait_until(lambda: count_closed_files(slurm) > expected_count, 90)
    slurm.resume_node("node0")
    slurm.heal_partitions()
    for name in ["stop", "proceed"]:
        (slurm.shared_directory / name).touch()
    assert job.wait_for_end(120) == "COMPLETED"
    assert_closed_files_archived(slurm)


def test_idle_job_ends_after_the_timeout(start_slurm):
    slurm = start_slurm(4, KillWait=KILL_WAIT_SECONDS)
    job = start_job(slurm, "--silence-timeout 8s")
    slurm.power_off_node("node0")
    (slurm.shared_directory / "stop").touch()
    wait_until_store_has_ended(slurm, job)
    assert_closed_files_archived(slurm)
    assert "no node had client I/O for 8 s" in job.read_output()
    assert 'discarded: "/notes"' in job.read_output()


def test_job_ends_once_slurm_has_removed_the_batch_host(start_slurm):
    slurm = start_slurm(4, KillWait=KILL_WAIT_SECONDS)
    (slurm.shared_directory / "stop").touch()
    job = start_job(slurm)
    slurm.power_off_node("node0")
    slurm.remove_node("node0")
    wait_until_store_has_ended(slurm, job)
    assert "Slurm removed node0" in job.read_output()
    assert_closed_files_archived(slurm)


@pytest.mark.parametrize("staging_mode", ["overlapped", "blocking"])
def test_workers_are_signalled_before_the_store_ends(start_slurm, staging_mode):
    slurm = start_slurm(4, KillWait=KILL_WAIT_SECONDS)
    job = start_job(slurm, f"--staging {staging_mode}", worker=HANDLER + WORKER)
    slurm.power_off_node("node0")
    slurm.remove_node("node0")
    wait_until_store_has_ended(slurm, job)
    assert_closed_files_archived(slurm)
    assert (slurm.shared_directory / "results/handler").read_text() == "saved\n"
    assert not (slurm.shared_directory / "outlived_store").exists()


@pytest.mark.parametrize("options, sbatch_option, expected_state", [
    ("--checkpoint /checkpoint checkpoint", "--requeue", "PENDING"),
    ("--checkpoint /checkpoint checkpoint", "--no-requeue", "CANCELLED"),
    ("", "--requeue", "CANCELLED"),
])
def test_only_a_resumable_job_is_requeued(start_slurm, options, sbatch_option, expected_state):
    slurm = start_slurm(4, KillWait=KILL_WAIT_SECONDS)
    (slurm.shared_directory / "stop").touch()
    job = start_job(slurm, options, sbatch_option)
    slurm.power_off_node("node0")
    slurm.remove_node("node0")
    wait_until(lambda: job.get_field("JobState") not in ("RUNNING", "COMPLETING"), 120, 0.2)
    assert job.get_field("JobState") == expected_state
    assert_closed_files_archived(slurm)


@pytest.mark.parametrize("fault", ["isolate_node", pytest.param(
    "pause_node", marks=pytest.mark.xfail(
        strict=False, raises=AssertionError, reason="COMMAND's old srun cancels the reused id"))])
def test_returning_batch_host_does_not_cancel_the_steps_of_the_requeued_job(start_slurm, fault):
    slurm = start_slurm(4, KillWait=10, MessageTimeout=3)
    job = slurm.submit_job("--nodes=3-4", "--no-kill", "--requeue", "--exclusive", script="""
        exec mayfly run --interface eth0 --memory 128M --disk 0 --grace-period 2s \\
          --silence-timeout 10s --checkpoint /checkpoint checkpoint -- srun --overlap bash -c '
            echo attempt ${SLURM_RESTART_COUNT:-0}; until [ -e proceed ]; do sleep 0.1; done'""")
    with require_success():
        job.wait_for_output("attempt 0", count=4)
        getattr(slurm, fault)("node0")
        slurm.remove_node("node0")
        job.wait_for_output("attempt 1", count=3)
    slurm.resume_node("node0")
    slurm.heal_partitions()
    if fault == "isolate_node":
        job.wait_for_output("the daemons have ended the job while this process was silent")
    wait_until(lambda: "mayfly-monitor" not in slurm.hosts["node0"].find_processes().values(), 120)
    (slurm.shared_directory / "proceed").touch()
    assert job.wait_for_end() == "COMPLETED"


def test_killed_run_leaves_nothing_although_a_node_never_answers(start_slurm):
    slurm = start_slurm(4)
    (slurm.shared_directory / "stop").touch()
    (slurm.shared_directory / "worker").write_text(WORKER)
    job = slurm.submit_job("--nodes=4", "--no-kill", script=f"""({SCRIPT.format("")}) &
        until [ -e kill ]; do sleep 0.1; done; kill -KILL $!; sleep 600""")
    wait_until(lambda: count_closed_files(slurm), 60)
    slurm.power_off_node("node3")
    (slurm.shared_directory / "kill").touch()
    wait_until(lambda: not slurm.find_leftovers(), 120, poll_seconds=0.5)
    assert_closed_files_archived(slurm)
    assert job.get_field("JobState") == "RUNNING"


def remove_batch_host(slurm):
    slurm.power_off_node("node0")
    slurm.remove_node("node0")


def test_job_is_requeued_if_the_batch_host_dies_during_the_stage_in(start_slurm):
    slurm = start_slurm(3)
    (slurm.shared_directory / "raw").mkdir()
    (slurm.shared_directory / "raw/scan").write_bytes(b"x" * (12 << 20))
    job = slurm.submit_job("--nodes=3", "--no-kill", script="""
        exec mayfly run --interface eth0 --memory 128M --disk 0 --staging blocking \
          --archive-bandwidth 1M --stage-in raw /raw --checkpoint /state state -- sleep 600""")
    job.wait_for_output("stage-in")
    remove_batch_host(slurm)
    wait_until(lambda: job.get_field("Restarts") == "1", 90, poll_seconds=0.2)


def test_finished_job_is_not_requeued_if_the_batch_host_dies_in_the_stage_out(start_slurm):
    slurm = start_slurm(3)
    job = slurm.submit_job("--nodes=3", "--no-kill", script="""
        exec mayfly run --interface eth0 --memory 128M --disk 0 --archive-bandwidth 1M \
          --stage-out /results results --checkpoint /state state -- sh -c '
            cd $MAYFLY_ROOT && mkdir -p results state && head -c 20M /dev/urandom > results/volume
            echo computed'""")
    job.wait_for_output("computed")
    # The signal probes end with COMMAND, and the next heartbeats tell the daemons of its success.
    # The stage-out prints nothing until its end, which the bandwidth delays by 20 s.
    wait_until(lambda: "sleep" not in slurm.hosts["node0"].find_processes().values())
    time.sleep(5)
    remove_batch_host(slurm)
    wait_until(lambda: job.get_field("JobState") != "RUNNING", 120, poll_seconds=0.2)
    assert job.get_field("Restarts") == "0"
    assert "the daemons have run the stage-out" in job.read_output()
    assert (slurm.shared_directory / "results/volume").stat().st_size == 20 << 20


@pytest.mark.parametrize("prefix", ["", "exec env --ignore-environment"],
                         ids=["with_environment", "without_environment"])
def test_computing_workers_outlast_a_silence_longer_than_the_timeout(start_slurm, prefix):
    slurm = start_slurm(4)
    job = start_job(slurm, "--silence-timeout 8s", worker=f"""mkdir $MAYFLY_ROOT/results
        {prefix} sh -c 'echo >> progress; until [ -e stop ]; do sleep 0.2; done'""")
    slurm.pause_node("node0")
    time.sleep(45)  # The timeout, and several queries for workers.
    assert job.get_field("JobState") == "RUNNING"
    (slurm.shared_directory / "stop").touch()
    wait_until(lambda: job.get_field("JobState") != "RUNNING", 120, poll_seconds=0.2)


def test_execute_only_worker_outlasts_a_silence_longer_than_the_timeout(start_slurm):
    slurm = start_slurm(4)
    executable = slurm.shared_directory / "execute_only_sleep"
    shutil.copy("/bin/sleep", executable)
    executable.chmod(0o711)  # The job's user cannot read it, so the process is not dumpable.
    job = start_job(slurm, "--silence-timeout 8s",
                    worker=f"mkdir $MAYFLY_ROOT/results; echo >> progress; exec {executable} 600")
    slurm.pause_node("node0")
    deadline = time.monotonic() + 45  # The timeout, and several queries for workers.
    while time.monotonic() < deadline:
        assert job.get_field("JobState") == "RUNNING"
        time.sleep(0.5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no daemon is left to end the job")
def test_job_ends_if_the_batch_host_dies_after_the_teardown(start_slurm):
    with require_success():
        slurm = start_slurm(2)
        job = slurm.submit_job("--nodes=2", "--no-kill", script="""
            mayfly run --interface eth0 --memory 128M --disk 0 -- true; echo ended; sleep 600""")
        job.wait_for_output("ended")
        remove_batch_host(slurm)
    wait_until(lambda: job.get_field("JobState") != "RUNNING", 20, poll_seconds=0.5)
