"""A step of COMMAND fails if it loses a node, and otherwise runs as it does without Mayfly."""

import pytest

RUN = "exec mayfly run --interface eth0 --memory 128M --disk 0"
WAITING_TASK = """echo started
    until [ -e proceed ] || [ "$SLURMD_NODENAME" != "$1" -a "$1" != all ]; do sleep 0.1; done"""


def write_script(path, name):
    path.write_text(f'#!/bin/sh\necho "{name} script: $*"\n')
    path.chmod(0o755)


@pytest.mark.parametrize("options, step", [
    ("", "srun --overlap sh task node2"),
    ("", "srun --overlap --no-kill --epilog ./epilog sh task all"),
    ("--no-preload", "srun --overlap --no-kill --export=NONE /bin/sh task all $(seq 3000)"),
], ids=["others_finished", "own_epilog", "many_arguments"])
def test_only_the_step_that_loses_a_node_fails(start_slurm, options, step):
    slurm = start_slurm(3)
    (slurm.shared_directory / "task").write_text(WAITING_TASK)
    write_script(slurm.shared_directory / "epilog", "user")
    (slurm.shared_directory / "steps").write_text(f"""
        (srun --overlap -N1 -n1 -w node1 sh task all; echo other status $?) &
        {step}; status=$?
        wait; exit $status""")
    job = slurm.submit_job("--nodes=3", "--no-kill", script=f"{RUN} {options} -- sh steps")
    job.wait_for_output("started", 4)
    slurm.power_off_node("node2")
    slurm.remove_node("node2")
    (slurm.shared_directory / "proceed").touch()
    job.wait_for_output("mayfly: exit code")
    output = job.read_output()
    assert "its tasks on node2 may not have finished" in output
    assert "other status 0" in output and "mayfly: exit code 137" in output
    assert ("user script: sh task all" in output) == ("--epilog" in step)


def test_steps_keep_their_scripts_arguments_and_exit_codes(start_slurm):
    slurm = start_slurm(2, SrunEpilog="./site")
    for name in ["site", "option", "variable"]:
        write_script(slurm.shared_directory / name, name)
    (slurm.shared_directory / "steps").write_text("""
        srun -N1 -n1 sh -c 'exit 3'; echo status $?
        SLURM_EPILOG=./variable srun -N1 -n1 true first
        SLURM_EPILOG=./variable srun -N1 -n1 --epilog=./option true second
        srun -N1 -n1 --epilog=none --prolog ./option true third
        srun -N1 -n1 --epilog=none sh -c 'echo "$# [$1] [$2] ${3002}"' sh "a' \\$b" '' $(seq 3000)
        """)
    job = slurm.submit_job("--nodes=2", script=f"{RUN} -- sh steps")
    assert job.wait_for_end() == "COMPLETED"
    lines = job.read_output().splitlines()
    assert {"status 3", "3002 [a' $b] [] 3000"} <= set(lines)
    assert [line for line in lines if " script: " in line and "mayfly" not in line] == [
        "site script: sh -c exit 3", "variable script: true first", "option script: true second",
        "option script: true third"]


def test_steps_of_heterogeneous_jobs_and_arrays_run_unless_a_host_is_unguarded(start_slurm):
    # Only the backfill scheduler starts a heterogeneous job.
    slurm = start_slurm(3, SchedulerParameters="bf_interval=1")
    (slurm.shared_directory / "steps").write_text("""
        srun --overlap true : true && exit 1
        srun --overlap --het-group 1 true && exit 1
        srun --overlap true && OMPI_MAYFLY_CHECKED_ROOT= srun --overlap true : true""")
    for arguments, step in [(["--nodes=2", ":", "--nodes=1"], "sh steps"),
                            (["--nodes=2", "--array=7"], "srun --overlap true")]:
        job = slurm.submit_job(*arguments, script=f"{RUN} --no-preload -- {step}")
        assert job.wait_for_end() == "COMPLETED"
