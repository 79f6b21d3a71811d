"""The processes of mayfly-bench, on a plain directory: groups, launchers and lost groups."""

import subprocess

import pytest

from support.bench import BENCH, TIMEOUT_SECONDS, parse_report, run_bench
from support.ports import reserve_port
from support.slurm import SlurmCluster

DATASET = ["--projections", "64", "--projection-size", "100kB"]


@pytest.fixture
def job_arguments(tmp_path):
    """The arguments of one group of a main job whose inputs are in `tmp_path`."""
    parse_report(run_bench("generate", tmp_path, "--json", *DATASET))
    # The slab reads make the job last far longer than the start of a midpoint command.
    workload = [*DATASET, "--checkpoint-size=1MB", "--slab-reads=50000"]
    with reserve_port() as port:
        yield ["run", tmp_path, "--json", f"--coordinator=127.0.0.1:{port}", *workload]


@pytest.fixture
def worker_groups(job_arguments):
    """The running groups 1 and 2 of a job of three groups."""
    groups = [
        subprocess.Popen([BENCH, *job_arguments, "--groups=3", f"--group={index}"])
        for index in (1, 2)
    ]
    yield groups
    for group in groups:
        group.kill()
        group.wait()


def run_group_zero_and_kill(job_arguments, victim, *options):
    return run_bench(
        *job_arguments,
        "--groups=3",
        "--group=0",
        "--processes=0",
        "--midpoint-phase=mkdir",
        f"--midpoint-command=kill -KILL {victim.pid}",
        *options,
    )


@pytest.mark.sanitizer
def test_survivors_finish_the_work_of_a_killed_group(job_arguments, worker_groups, tmp_path):
    victim, survivor = worker_groups
    report = parse_report(run_group_zero_and_kill(job_arguments, victim, "--tolerate-node-loss"))

    assert report["lost_node"]["index"] == 0
    assert survivor.wait(TIMEOUT_SECONDS) == 0
    parse_report(run_bench("check", tmp_path, "--json", *DATASET))


def test_killed_group_fails_every_group_by_default(job_arguments, worker_groups):
    victim, survivor = worker_groups
    result = run_group_zero_and_kill(job_arguments, victim)

    assert result.returncode == 1
    assert "lost node 0" in result.stderr
    assert survivor.wait(TIMEOUT_SECONDS) == 1


def test_groups_take_their_index_from_mpirun(job_arguments):
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "-n", "3"]
    report = parse_report(run_bench(*job_arguments, prefix=mpirun))
    assert (report["nodes"], report["ranks"]) == (3, 6)


def test_groups_take_their_index_from_srun(job_arguments):
    with SlurmCluster(3) as slurm:
        result = run_bench(*job_arguments, prefix=["srun", "-N3"], environment=slurm.environment)
    report = parse_report(result)
    assert (report["nodes"], report["ranks"]) == (3, 6)


def test_table_ends_with_the_total(tmp_path):
    mounts = {"MAYFLY_MOUNTS": f"{tmp_path}:{tmp_path}/"}
    result = run_bench("operations", "--suites=empty", "--empty-files=5", environment=mounts)

    assert "ranks: 4, nodes: 2" in result.stdout, result.stderr
    assert result.stdout.splitlines()[-1].startswith("total")


@pytest.mark.parametrize(
    "options, expected_message",
    [
        (["--midpoint-phase=mkdir", "--midpoint-command=exit 3"], "exited with status 3"),
        (["--midpoint-phase=typo", "--midpoint-command=true"], "'typo' is not one of mkdir"),
        (["--processes=0"], "--processes 0 is valid only"),
        (["--coordinator=127.0.0.1"], "'127.0.0.1' is not HOST:PORT"),
        (["--large-size=3xyz"], "--large-size"),
    ],
)
def test_bad_option_is_named(tmp_path, options, expected_message):
    result = run_bench("operations", tmp_path, "--suites=empty", "--empty-files=5", *options)
    assert result.returncode != 0
    assert expected_message in result.stderr
