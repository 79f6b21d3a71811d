"""The manual's commands work after a node's loss, after a requeue, and beside other jobs."""

import re
import shutil
import signal
import subprocess

import pytest

from support.system import signal_processes, wait_until

OPTIONS = "--interface eth0 --memory 128M --disk 0"
WAIT = "echo waiting; until [ -e proceed ]; do sleep 0.1; done"
PRINT_TASK = "sh -c 'echo $0 $SLURMD_NODENAME'"


def submit_command(slurm, script, *job_options, store_options=""):
    """Runs the bash `script` as COMMAND on all nodes."""
    (slurm.shared_directory / "command").write_text(script)
    return slurm.submit_job(f"--nodes={len(slurm.node_names)}", "--no-kill", *job_options,
                            script=f"exec mayfly run {OPTIONS} {store_options} -- bash -e command")


def lose_node(slurm, job, name):
    job.wait_for_output("waiting")
    slurm.power_off_node(name)
    slurm.remove_node(name)
    wait_until(lambda: not slurm.run_client("squeue", "--noheader", "--states=RUNNING",
                                            f"--nodelist={name}").strip())
    (slurm.shared_directory / "proceed").touch()


def list_task_nodes(job, step_name):
    lines = [line.split() for line in job.read_output().splitlines()]
    return sorted(words[1] for words in lines if words[:1] == [step_name])


@pytest.mark.parametrize("job_options, task_count", [
    ([], 3), (["--ntasks-per-node=2"], 6), (["--ntasks=5"], 5)], ids=["nodes", "density", "tasks"])
def test_step_keeps_its_task_count_after_the_loss_of_a_node(start_slurm, job_options, task_count):
    slurm = start_slurm(3)
    job = submit_command(slurm, f"""
        srun --no-kill sh -c 'echo waiting; [ $SLURMD_NODENAME != node2 ] || sleep 600' ||
            echo first status $?
        srun {PRINT_TASK} default
        srun --overlap --ntasks-per-node=1 {PRINT_TASK} per_node
        srun --overlap -n2 {PRINT_TASK} counted
        echo all steps ended""", "--exclusive", *job_options)
    job.wait_for_output("waiting", task_count)
    lose_node(slurm, job, "node2")
    job.wait_for_output("all steps ended")
    assert "first status 137" in job.read_output()
    assert len(list_task_nodes(job, "default")) == task_count
    assert list_task_nodes(job, "per_node") == ["node0", "node1"]
    assert len(list_task_nodes(job, "counted")) == 2


def test_step_with_a_size_runs_after_the_loss_of_an_idle_node(start_slurm):
    slurm = start_slurm(3)
    job = submit_command(slurm, f"""{WAIT}
        srun --ntasks-per-node=1 {PRINT_TASK} per_node
        srun -n2 {PRINT_TASK} counted
        echo all steps ended""", "--ntasks-per-node=2")
    lose_node(slurm, job, "node2")
    job.wait_for_output("all steps ended")
    assert list_task_nodes(job, "per_node") == ["node0", "node1"]
    assert len(list_task_nodes(job, "counted")) == 2


def test_steps_avoid_the_mount_of_a_crashed_daemon_unless_they_need_its_node(start_slurm):
    slurm = start_slurm(3)
    job = submit_command(slurm, f"""{WAIT}
        srun {PRINT_TASK} default
        srun -N2 -n2 {PRINT_TASK} part
        srun -N3 -n3 {PRINT_TASK} whole
        srun -N1 -n1 -w node1 {PRINT_TASK} named
        srun --ntasks-per-core=1 {PRINT_TASK} per_core
        srun --ntasks-per-node=1 {PRINT_TASK} per_node
        srun -N2-3 -n12 {PRINT_TASK} range
        printf 'node%s\\n' 0 1 2 > hosts
        SLURM_HOSTFILE=hosts srun --distribution=arbitrary {PRINT_TASK} listed
        echo all steps ended""", "--exclusive", store_options="--log-dir logs")
    job.wait_for_output("waiting")
    processes = slurm.hosts["node1"].find_processes()
    signal_processes([pid for pid in processes if processes[pid] == "mayfly-data"], signal.SIGKILL)
    wait_until(lambda: "has died" in (slurm.shared_directory / "logs/node-1.log").read_text())
    (slurm.shared_directory / "proceed").touch()
    job.wait_for_output("all steps ended")
    assert len(list_task_nodes(job, "default")) == 3
    assert "node1" not in list_task_nodes(job, "default")
    assert list_task_nodes(job, "part") == ["node0", "node2"]
    assert [len(list_task_nodes(job, name)) for name in ("per_core", "range")] == [3, 12]
    for name in ("whole", "per_node", "listed"):
        assert list_task_nodes(job, name) == ["node0", "node1", "node2"]
    assert list_task_nodes(job, "named") == ["node1"]


@pytest.mark.parametrize("launcher", ["slurm", "mpi"])
def test_store_starts_on_the_nodes_that_the_job_has_left(start_slurm, launcher):
    slurm = start_slurm(3)
    job = slurm.submit_job("--nodes=3", "--no-kill", script=f"""{WAIT}
        [ {launcher} = mpi ] || mayfly doctor {OPTIONS} || exit
        mayfly run {OPTIONS} --launcher {launcher} -- sh -c 'echo hosts $MAYFLY_HOSTS.'""")
    lose_node(slurm, job, "node1")
    job.wait_for_output("mayfly: exit code 0")
    assert "hosts node0,node2." in job.read_output()


def test_job_that_the_command_submits_has_its_own_store(start_slurm):
    slurm = start_slurm(2)
    (slurm.shared_directory / "child").write_text(f"""#!/bin/bash
        mayfly up {OPTIONS}; echo child status $?; mayfly down; touch proceed""")
    job = submit_command(slurm, f"""
        echo intact > $MAYFLY_ROOT/file
        sbatch --nodes=2 --output=child.log child
        {WAIT}; cat $MAYFLY_ROOT/file""")
    assert job.wait_for_end() == "COMPLETED"
    assert "intact" in job.read_output()
    assert "child status 0" in (slurm.shared_directory / "child.log").read_text()


def test_step_from_outside_finds_the_store_of_a_requeued_job(start_slurm):
    slurm = start_slurm(2)
    job = slurm.submit_job(
        "--nodes=2", script=f"SLURM_RESTART_COUNT=12 mayfly run {OPTIONS} -- sh -c '{WAIT}'")
    job.wait_for_output("waiting")
    result = slurm.run_as_user("srun", f"--jobid={job.id}", "--overlap", "-N1", "-n1", "-wnode1",
                               "mayfly", "status")
    assert "2 of 2 ready" in result.stdout


def test_hosts_have_the_names_that_slurm_uses(start_slurm):
    slurm = start_slurm(2)
    hosts_path = slurm.shared_directory.with_name("hosts")
    hosts_path.write_text(re.sub(r"node\d+", r"\g<0>.cluster.test \g<0>", hosts_path.read_text()))
    for name, host in slurm.hosts.items():
        subprocess.check_call([*host.get_command_prefix(), "hostname", f"{name}.cluster.test"])
    job = submit_command(slurm, f'srun --nodelist "$MAYFLY_HOSTS" {PRINT_TASK} task')
    assert job.wait_for_end() == "COMPLETED"
    assert list_task_nodes(job, "task") == ["node0", "node1"]


def test_program_is_found_in_a_working_directory_in_the_store(start_slurm):
    job = submit_command(start_slurm(2), """
        cd $MAYFLY_ROOT; cp /bin/echo program; cp /bin/false echo
        srun program "found in  the store"; srun echo found on PATH""")
    assert job.wait_for_end() == "COMPLETED"
    assert job.read_output().count("found in  the store") == 2


@pytest.mark.parametrize("stage_out", ["", "--stage-out /input ."], ids=["input", "in_place"])
def test_log_of_the_job_is_no_input(start_slurm, stage_out):
    job = submit_command(start_slurm(2), "echo staged: $(ls $MAYFLY_ROOT/input).",
                         store_options=f"--stage-in . /input {stage_out}")
    assert job.wait_for_end() == "COMPLETED"
    assert "staged: command." in job.read_output()


def run_job_with_staged_log(store, tmp_path, script, expected_code=0):
    """Stages the directory of the job's log in and out. Returns the result and the log's text."""
    log = tmp_path / "archive/history"
    log.parent.mkdir()
    log.write_text("earlier\n")
    with open(log, "a") as output:
        result = store.run_job(2, "--stage-in", log.parent, "/work", "--stage-out", "/work",
                               log.parent, "--", "sh", "-c", script, stdout=output,
                               expected_code=expected_code)
    return result, log.read_text()


def test_stage_out_in_place_keeps_the_output_in_the_log(store, tmp_path):
    _, text = run_job_with_staged_log(
        store, tmp_path, "find $MAYFLY_ROOT/work -type f -exec cat {} + > /dev/null; echo output")
    assert text == "earlier\noutput\n"


def test_result_with_the_path_of_the_log_fails_and_the_log_keeps_its_lines(store, tmp_path):
    result, text = run_job_with_staged_log(
        store, tmp_path, "echo later >> $MAYFLY_ROOT/work/history; echo output", expected_code=123)
    assert text == "earlier\noutput\n"
    assert "history" in result.stderr


def test_mpich_launcher_leaves_the_cores_to_the_steps_of_workers(start_slurm):
    slurm = start_slurm(2)
    (slurm.shared_directory / "mpiexec").symlink_to(shutil.which("mpiexec.hydra"))
    (slurm.shared_directory / "hydra_pmi_proxy").symlink_to(shutil.which("hydra_pmi_proxy"))
    job = slurm.submit_job("--nodes=2", "--exclusive", script=f"""
        PATH=$PWD:$PATH mayfly run {OPTIONS} --launcher mpich -- srun {PRINT_TASK} task""")
    job.wait_for_output("task node", count=2)


def test_next_job_removes_what_a_killed_job_has_left(start_slurm):
    slurm = start_slurm(2)
    job = submit_command(slurm, WAIT, store_options="--disk 64M --disk-dir /media")
    job.wait_for_output("waiting")
    pids = [pid for host in slurm.hosts.values() for pid, name in host.find_processes().items()
            if name.startswith(("mayfly", "mount-watchdog"))]
    for number in (signal.SIGSTOP, signal.SIGKILL):
        signal_processes(pids, number)
    job.cancel()
    job.wait_for_end()
    assert slurm.find_leftovers()
    next_job = slurm.submit_job("--nodes=2", script=f"mayfly run {OPTIONS} -- sh -c '{WAIT}'")
    wait_until(lambda: not any(f"-{job.id}/" in str(item) or "/mayfly-disk" in str(item)
                               for _, item in slurm.find_leftovers()), 60)
    (slurm.shared_directory / "proceed").touch()
    assert next_job.wait_for_end() == "COMPLETED"
    wait_until(lambda: not slurm.find_leftovers())
