"""When a job exceeds its memory, the kernel kills workers and not the store."""

from pathlib import Path

import pytest

from support.expected_failures import require_success
from support.guest import GUEST_TESTS_DIRECTORY, run_pytest_in_guest
from support.system import wait_until

STORE_OPTIONS = "--interface eth0 --memory 128M --disk 0"
# The shell is the task. Its child exists before or after the adjustment.
WORKERS = "srun --overlap --export=NONE /bin/sh -c '/bin/sleep 600; :'"


def read_adjustments(host):
    """Returns {process name: the oom_score_adj values of the processes with that name}."""
    adjustments = {}
    for pid, name in host.find_processes().items():
        try:
            value = int(Path(f"/proc/{pid}/oom_score_adj").read_text())
        except OSError:
            continue
        adjustments.setdefault(name, set()).add(value)
    return adjustments


def assert_only_workers_are_raised(slurm):
    for host in slurm.hosts.values():
        wait_until(lambda: all(read_adjustments(host).get(name) == {1000}
                               for name in ["sh", "sleep"]), 60)
        adjustments = read_adjustments(host)
        for name in {"mayfly", "mayfly-data"} | adjustments.keys() & {"slurm_script"}:
            assert 1000 not in adjustments[name], name
    # The only srun is that of the workers.
    wait_until(lambda: read_adjustments(slurm.hosts["node0"])["srun"] == {1000})


def test_tasks_of_srun_are_raised_on_all_nodes(start_slurm):
    slurm = start_slurm(3)
    slurm.submit_job("--nodes=3", script=f"mayfly run {STORE_OPTIONS} -- {WORKERS}; :")
    assert_only_workers_are_raised(slurm)


def test_tasks_are_raised_after_mayfly_up_but_other_processes_are_not(start_slurm):
    slurm = start_slurm(2)
    job = slurm.submit_job("--nodes=2", script=f"""
        mayfly up {STORE_OPTIONS} && echo started
        until [ -e proceed ]; do sleep 0.1; done
        {WORKERS}; :""")
    job.wait_for_output("started")
    slurm.run_as_user("setsid", "--fork", "tail", "--follow", "/etc/hosts", node_name="node1",
                      environment={"SLURM_JOB_ID": f"{job.id}0"}, stdout=None)
    (slurm.shared_directory / "proceed").touch()
    assert_only_workers_are_raised(slurm)
    assert 1000 not in read_adjustments(slurm.hosts["node1"])["tail"]


def test_oom_kill_step_applies_to_the_workers_only(start_slurm):
    slurm = start_slurm(2)
    job = slurm.submit_job(
        "--nodes=2", environment={"SLURM_OOM_KILL_STEP": 1},
        script=f"""mayfly run {STORE_OPTIONS} -- \
            sh -c 'echo "workers: $SLURM_OOM_KILL_STEP"; sleep 600'""")
    job.wait_for_output("workers: 1")
    (daemon_pid, *_) = [pid for pid, name in slurm.hosts["node0"].find_processes().items()
                        if name == "mayfly-data"]
    assert "SLURM_OOM_KILL_STEP=0" in Path(f"/proc/{daemon_pid}/environ").read_text().split("\0")


def test_daemons_do_not_inherit_the_adjustment_of_a_worker(store):
    store.command_prefix = ["choom", "--adjust", "1000", "--"]
    store.start(2)
    assert Path(f"/proc/{store.get_node(1)['pid']}/oom_score_adj").read_text() == "0\n"


def test_kernel_kills_workers():
    run_pytest_in_guest(GUEST_TESTS_DIRECTORY / "guest_out_of_memory.py")


@pytest.mark.parametrize("option", ["", pytest.param("--no-preload", marks=pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="the scan runs only every 0.1 s"))])
def test_tasks_are_raised_from_their_start(start_slurm, option):
    job = start_slurm(2).submit_job("--nodes=2", script=f"""
        mayfly run {STORE_OPTIONS} {option} -- srun --overlap cat /proc/self/oom_score_adj""")
    with require_success():
        job.wait_for_end()
    assert job.read_output().startswith("1000\n1000\n")


@pytest.mark.timeout(1000)
def test_strict_overcommit():
    run_pytest_in_guest(GUEST_TESTS_DIRECTORY / "guest_strict_overcommit.py", timeout_seconds=900)
