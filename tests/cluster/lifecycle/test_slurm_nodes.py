"""Faults of whole nodes, with their slurmd and workers, under a job of an unprivileged user."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.slurm import FREEZER_DIRECTORY
from support.system import wait_until

# Each node writes a result. After the file `proceed` appears, the batch host reads all of them.
SCRIPT = """
exec mayfly run --interface eth0 --memory 128M --disk 256M --disk-dir /media \
  --stage-out /results results -- bash -ec '
    mkdir $MAYFLY_ROOT/results
    srun --overlap sh -c "hostname > $MAYFLY_ROOT/results/\\$SLURM_PROCID"
    echo written
    until [ -e proceed ]; do sleep 0.1; done
    cat $MAYFLY_ROOT/results/*'
"""


def start_job(slurm):
    job = slurm.submit_job("--nodes=3", "--no-kill", script=SCRIPT)
    job.wait_for_output("written")
    return job


def assert_job_completes(slurm, job):
    assert job.wait_for_end() == "COMPLETED"
    results = {path.name: path.read_text() for path in slurm.shared_directory.glob("results/*")}
    assert results == {str(index): f"node{index}\n" for index in range(3)}
    wait_until(lambda: not slurm.find_leftovers())


def test_results_of_a_node_survive_its_power_loss(start_slurm):
    slurm = start_slurm(3, SlurmdTimeout=10)
    job = start_job(slurm)
    slurm.power_off_node("node2")
    assert not slurm.hosts["node2"].find_processes()
    (slurm.shared_directory / "proceed").touch()
    assert_job_completes(slurm, job)


def test_results_of_a_paused_node_are_readable(start_slurm):
    slurm = start_slurm(3)
    job = start_job(slurm)
    assert slurm.find_leftovers()
    slurm.pause_node("node1")
    (slurm.shared_directory / "proceed").touch()
    job.wait_for_output("node0\nnode1\nnode2\n")
    slurm.resume_node("node1")
    assert_job_completes(slurm, job)


def test_daemons_do_not_depend_on_srun(start_slurm):
    """A running srun kills its step when a node reboots, and when it is killed itself."""
    slurm = start_slurm(3)
    job = start_job(slurm)
    assert "srun" not in slurm.hosts["node0"].find_processes().values()
    assert "mayfly" in slurm.run_client("squeue", "--steps", "--format=%j")
    listeners = slurm.run_as_user("ss", "--listening", "--tcp", "--processes", node_name="node0")
    assert "mayfly-monitor" in listeners.stdout  # No other srun can take over the ports.
    (slurm.shared_directory / "proceed").touch()
    assert_job_completes(slurm, job)


def test_down_has_slurm_end_a_stopped_daemon(start_slurm):
    slurm = start_slurm(3)
    job = slurm.submit_job("--nodes=3", script="""
        mayfly up --interface eth0 --memory 128M --disk 0
        srun --overlap --nodes 1 --ntasks 1 --nodelist node2 pkill -STOP -x mayfly
        mayfly down; echo ended; sleep 600""")
    job.wait_for_output("ended")
    wait_until(lambda: "mayfly-data" not in slurm.hosts["node2"].find_processes().values())


def test_root_directory_fails_on_a_launching_host_without_a_node(start_slurm):
    slurm = start_slurm(2)
    script = """mkdir -p $MAYFLY_ROOT/local || echo refused
                srun --overlap --chdir=$MAYFLY_ROOT mkdir -p remote"""
    result = slurm.run_as_user(
        "salloc", "--nodes=2", "mayfly", "run", "--interface=eth0", "--memory=128M", "--disk=0",
        "--stage-out", "/", "results", "--", "sh", "-c", script)
    assert result.stdout == "refused\n"
    assert [path.name for path in slurm.shared_directory.glob("results/*")] == ["remote"]
    assert "mayfly" not in slurm.run_as_user("ls", "/tmp").stdout


LOGIN_RUN = ["salloc", "--nodes=2", "--exclusive", "mayfly", "run", "--interface=eth0",
             "--memory=128M", "--disk=0", "--mount=/media/store", "--"]


def test_login_host_need_not_be_able_to_create_the_mount_directory(start_slurm):
    slurm = start_slurm(2)
    slurm.run_as_user("chmod", "a-w", "/media")
    assert slurm.run_as_user(*LOGIN_RUN, "echo", "started").stdout == "started\n"


def test_root_directory_keeps_failing_after_another_job_of_the_login_host(start_slurm):
    slurm = start_slurm(4)
    script = """touch started; until [ -e proceed ]; do sleep 0.1; done
                mkdir -p $MAYFLY_ROOT/local || echo refused"""
    with ThreadPoolExecutor() as executor:
        first_job = executor.submit(slurm.run_as_user, *LOGIN_RUN, "sh", "-c", script)
        try:
            wait_until((slurm.shared_directory / "started").exists, 60)
            slurm.run_as_user(*LOGIN_RUN, "true")
        finally:
            (slurm.shared_directory / "proceed").touch()
    assert first_job.result().stdout == "refused\n"


def test_last_node_cleans_up_when_its_job_is_cancelled(start_slurm):
    slurm = start_slurm(2, KillWait=60)
    job = slurm.submit_job("--nodes=2", "--no-kill", script="""
        mayfly up --interface eth0 --memory 128M --disk 0 --grace-period 1s && sleep 600""")
    job.wait_for_output("ready")
    slurm.power_off_node("node1")
    job.cancel()
    directory = slurm.hosts["node0"].get_external_path("/tmp")
    wait_until(lambda: not slurm.find_leftovers() and not any(directory.glob("mayfly*")), 120,
               poll_seconds=0.5)


def test_down_on_another_node_terminates_the_command(start_slurm):
    job = start_slurm(2).submit_job("--nodes=2", script="""
        mayfly run --interface eth0 --memory 128M --disk 0 -- sh -c '
          srun --overlap --nodes 1 --ntasks 1 --nodelist node1 mayfly down; sleep 600'""")
    job.wait_for_output("mayfly: exit code 125", timeout_seconds=90)


@pytest.mark.skipif(not FREEZER_DIRECTORY.is_dir(), reason="needs the freezer of cgroup v1")
def test_store_of_the_mpi_launcher_survives_the_removal_of_a_node(start_slurm):
    slurm = start_slurm(3, ProctrackType="proctrack/cgroup")
    job = slurm.submit_job("--nodes=3", "--no-kill",
                           script=SCRIPT.replace("mayfly run", "mayfly run --launcher mpi"))
    job.wait_for_output("written")
    slurm.power_off_node("node2")
    slurm.remove_node("node2")
    time.sleep(10)  # Slurm ends a step within KillWait.
    assert "mayfly-data" in slurm.hosts["node1"].find_processes().values()
    (slurm.shared_directory / "proceed").touch()
    assert_job_completes(slurm, job)


def test_mpi_launcher_leaves_the_cores_to_the_steps_of_workers(start_slurm):
    slurm = start_slurm(3)
    job = slurm.submit_job("--nodes=3", "--exclusive", script="""
        exec mayfly run --launcher mpi --interface eth0 --memory 128M --disk 0 -- \
          srun --immediate=30 --ntasks 12 sh -c 'touch $MAYFLY_ROOT/$SLURM_PROCID'""")
    assert job.wait_for_end() == "COMPLETED"
    wait_until(lambda: not slurm.find_leftovers(), 60)


@pytest.mark.skipif(not FREEZER_DIRECTORY.is_dir(), reason="needs the freezer of cgroup v1")
def test_store_of_the_mpi_launcher_removes_itself_at_the_end_of_the_job(start_slurm):
    slurm = start_slurm(3, KillWait=60, ProctrackType="proctrack/cgroup")
    job = slurm.submit_job("--nodes=3", script="""
        mayfly up --launcher mpi --interface eth0 --memory 128M --disk 0 --grace-period 1s""")
    assert job.wait_for_end() == "COMPLETED"
    wait_until(lambda: not slurm.find_leftovers(), 60)
