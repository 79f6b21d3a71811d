"""A step of COMMAND fails if it loses a node, and otherwise runs as it does without Mayfly."""

import pytest

from support.expected_failures import require_success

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


def run_steps(slurm, script, options=""):
    """Runs the bash `script` as COMMAND on all nodes, and returns the job's lines of output."""
    (slurm.shared_directory / "steps").write_text(script)
    job = slurm.submit_job(f"--nodes={len(slurm.node_names)}",
                           script=f"{RUN} {options} -- bash steps")
    job.wait_for_end()
    return set(job.read_output().splitlines())


def test_steps_run_with_closed_streams_and_any_path_beside_a_node_without_a_daemon(start_slurm):
    lines = run_steps(start_slurm(3), """
        srun -N1 -n1 echo several words >&-; echo stdout status $?
        srun -N1 -n1 sh -c 'echo several words >&2' 2>&-; echo stderr status $?
        PATH=/absent /usr/bin/srun -N1 -n1 /usr/bin/printenv PATH""", "--nodes 2")
    assert {"stdout status 0", "stderr status 0", "/absent"} <= lines


def test_step_with_many_arguments_keeps_its_environment_and_program_lookup(start_slurm):
    slurm = start_slurm(2)
    write_script(slurm.shared_directory / "program", "local")
    lines = run_steps(slurm, """
        count_arguments() { echo "$# arguments"; }; export -f count_arguments
        env a.b=dotted srun -N1 -n1 bash -c 'printenv a.b; count_arguments "$@"' bash $(seq 2000)
        srun -N1 -n1 program $(seq 2000) | cut -c 1-15""")
    assert {"dotted", "2000 arguments", "local script: 1"} <= lines


def test_unguarded_host_is_refused_whatever_the_node_count_variable_says(start_slurm):
    slurm = start_slurm(3)
    slurm.run_as_user("touch", "/tmp/state", node_name="node2")  # Prevents a daemon and a block.
    lines = run_steps(slurm, "SLURM_JOB_NUM_NODES=2 srun -N1 -n1 -w node2 true; echo status $?",
                      "--no-preload --min-nodes 2 --state-dir /tmp/state --mount /tmp/mount")
    assert "status 125" in lines


def test_step_that_outlives_the_store_runs_its_epilog(start_slurm):
    slurm = start_slurm(2)
    write_script(slurm.shared_directory / "epilog", "user")
    (slurm.shared_directory / "task").write_text(
        "touch started; until [ -e proceed ]; do sleep 0.1; done")
    job = slurm.submit_job("--nodes=2", script="""
        mayfly up --interface eth0 --memory 128M --disk 0 || exit
        mayfly exec -- srun --overlap -N1 -n1 --epilog=./epilog sh task &
        until [ -e started ]; do sleep 0.1; done
        mayfly down; touch proceed; wait $!""")
    assert job.wait_for_end() == "COMPLETED"
    assert "user script: sh task" in job.read_output()


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="the wrapper probes every node without a daemon before each step")
def test_step_does_not_probe_a_node_that_it_cannot_use(start_slurm):
    with require_success():
        lines = run_steps(start_slurm(3), """
            first=$(srun -N1 -n1 -w node1 printenv SLURM_STEP_ID)
            second=$(srun -N1 -n1 -w node1 printenv SLURM_STEP_ID)
            echo probe count $((second - first - 1))""", "--nodes 2")
        assert any(line.startswith("probe count") for line in lines)
    assert "probe count 0" in lines
