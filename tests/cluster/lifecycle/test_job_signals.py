"""Signals to a job reach COMMAND as they would without Mayfly, and lose no result."""

import os
import signal
import sys
from pathlib import Path

import pytest

from support.expected_failures import require_success
from support.slurm import FREEZER_DIRECTORY
from support.staging import read_unfinished_cause
from support.store import wait_for_exit
from support.system import find_processes, signal_processes, wait_until

# A parent and its child print each signal. SIGHUP makes them exit.
PRINT_SIGNALS = """
import os, signal
numbers = signal.valid_signals() - {signal.SIGCHLD, signal.SIGCONT}
signal.pthread_sigmask(signal.SIG_BLOCK, numbers)
role = "parent" if os.fork() else "child"
os.write(1, b"started\\n")
while (number := signal.sigwait(numbers)) != signal.SIGHUP:
    os.write(1, f"{role} {number.name}\\n".encode())
"""

# Closes a result, and writes a checkpoint one second after SIGTERM or SIGUSR1.
WORKER = """
results=$MAYFLY_ROOT/results
trap 'sleep 1; echo state > $results/checkpoint$SLURM_PROCID; exit' TERM USR1
mkdir -p $results && echo data > $results/result$SLURM_PROCID && echo started
while :; do sleep 0.1; done
"""

SAVE_AT_EACH_SIGNAL = """
import os, pathlib, signal
numbers = signal.valid_signals() - {signal.SIGTERM}
signal.pthread_sigmask(signal.SIG_BLOCK, numbers)
os.write(1, b"started\\n")
while number := signal.sigwait(numbers):
    pathlib.Path(os.environ["MAYFLY_ROOT"], os.environ["SLURM_PROCID"]).write_text("state")
    os.write(1, f"saved {number:d}.\\n".encode())
"""

SLURM_OPTIONS = "--interface eth0 --memory 128M --disk 256M --disk-dir /media"
RUN_IN_SLURM = f"mayfly run {SLURM_OPTIONS} --stage-out /results results --report report"

# proctrack/cgroup signals only the batch script and the tasks, and kills what they leave behind.
needs_freezer = pytest.mark.skipif(
    not FREEZER_DIRECTORY.is_dir(), reason="proctrack/cgroup needs the freezer of cgroup v1")
each_process_tracker = pytest.mark.parametrize("process_tracker", [
    "proctrack/linuxproc", pytest.param("proctrack/cgroup", marks=needs_freezer)])


def find_descendants(pid):
    children = [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children")
                for child in path.read_text().split()]
    return children + [descendant for child in children for descendant in find_descendants(child)]


def signal_tree(pid, number):
    signal_processes([pid, *find_descendants(pid)], number)


def assert_results(archive, suffixes):
    assert {path.name: path.read_text() for path in archive.iterdir()} == {
        f"{name}{suffix}": text for suffix in suffixes
        for name, text in [("result", "data\n"), ("checkpoint", "state\n")]}


@pytest.mark.parametrize("send_signal, number, expected_roles", [
    (os.kill, signal.SIGUSR1, ["parent"]),
    (os.kill, signal.SIGUSR2, ["parent"]),
    (os.killpg, signal.SIGUSR1, ["child", "parent"]),
    (signal_tree, signal.SIGUSR2, ["child", "parent"]),
    (signal_tree, signal.SIGTERM, ["child", "parent"]),
    (os.kill, signal.SIGALRM, ["parent"]),
    (os.kill, signal.SIGURG, ["parent"]),
    (os.killpg, signal.SIGRTMIN, ["child", "parent"]),
    (signal_tree, signal.SIGQUIT, ["child", "parent"]),
])
def test_signal_reaches_its_receivers_once(store, send_signal, number, expected_roles):
    job = store.spawn_cli("run", *store.get_options(2), "--grace-period", "60s", "--",
                          sys.executable, "-c", PRINT_SIGNALS)
    assert [job.stdout.readline() for _ in range(2)] == ["started\n"] * 2
    send_signal(job.pid, number)
    lines = sorted(job.stdout.readline() for _ in expected_roles)
    assert lines == [f"{role} {number.name}\n" for role in expected_roles]
    job.send_signal(signal.SIGHUP)
    assert job.stdout.read() == ""
    wait_for_exit(job)


WARNING_SIGNALS = signal.valid_signals() - {
    signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM, signal.SIGINT, signal.SIGHUP}


@pytest.mark.parametrize("launcher, numbers", [
    ("local", WARNING_SIGNALS),
    ("mpi", [signal.SIGUSR1, signal.SIGUSR2, signal.SIGALRM, signal.SIGQUIT, signal.SIGRTMIN])],
    ids=["local", "mpi"])
def test_user_signals_end_no_process_of_a_store(start_store, launcher, numbers):
    store = start_store(3, "--launcher", launcher)
    processes = find_processes(store.directory)
    for number in numbers:
        signal_processes(processes, number)
    (store.mounts[0] / "file").write_text("data")
    assert (store.mounts[2] / "file").read_text() == "data"
    store.wait_until_protected(3)
    assert find_processes(store.directory) == processes


def start_worker(store, tmp_path, *options):
    """COMMAND is a shell that dies at SIGTERM, before the worker's handler has run."""
    job = store.spawn_cli("run", *store.get_options(3), *options, "--stage-out", "/results",
                          tmp_path / "archive", "--", "sh", "-c", 'bash -c "$0"; true', WORKER)
    assert job.stdout.readline() == "started\n"
    return job


def test_sigterm_to_every_process_leaves_the_store_to_the_handlers(store, tmp_path):
    job = start_worker(store, tmp_path, "--grace-period", "60s")
    signal_processes(find_processes(store.directory), signal.SIGTERM)
    assert "faults:    none" in wait_for_exit(job, 128 + signal.SIGTERM).stderr
    assert_results(tmp_path / "archive", [""])


def test_sigterm_to_the_daemons_alone_does_not_end_the_job(store, tmp_path):
    job = start_worker(store, tmp_path)
    signal_processes([node["supervisor_pid"] for node in store.get_status()["nodes"]],
                     signal.SIGTERM)
    store.wait_until_protected(3)
    job.terminate()
    assert "faults:    none" in wait_for_exit(job, 128 + signal.SIGTERM).stderr
    assert_results(tmp_path / "archive", [""])


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="it waits for a minute for a stage-out that cannot run")
def test_last_daemon_ends_soon_after_sigterm(store, tmp_path):
    with require_success():
        job = start_worker(store, tmp_path, "--grace-period", "1s")
        nodes = store.get_status()["nodes"]
    pids = [job.pid, nodes[1]["pid"], nodes[2]["pid"]]
    for number in (signal.SIGSTOP, signal.SIGKILL):
        signal_processes(pids, number)
    signal_processes([node["supervisor_pid"] for node in nodes], signal.SIGTERM)
    wait_until(lambda: not Path(f"/proc/{nodes[0]['pid']}").exists(), 10)


def test_grace_period_limits_the_handlers(store):
    script = "trap 'sleep 5; echo finished; exit' TERM; echo started; while :; do sleep 0.1; done"
    job = store.spawn_cli("run", *store.get_options(2), "--grace-period", "100ms", "--",
                          "sh", "-c", script)
    job.stdout.readline()
    job.terminate()
    assert wait_for_exit(job, 128 + signal.SIGKILL).stdout == ""


def submit_workers(slurm, script):
    (slurm.shared_directory / "worker").write_text(WORKER)
    job = slurm.submit_job("--nodes=3", "--ntasks-per-node=1", "--no-kill", script=script)
    job.wait_for_output("started", count=3)
    return job


@each_process_tracker
@pytest.mark.parametrize("scancel_options", [
    [], ["--signal=USR1"], ["--batch", "--signal=USR1"], ["--signal=TERM"]], ids=" ".join)
def test_checkpoints_are_published_after_scancel(start_slurm, scancel_options, process_tracker):
    slurm = start_slurm(3, KillWait=30, ProctrackType=process_tracker)
    job = submit_workers(slurm, f"exec {RUN_IN_SLURM} -- srun --overlap bash worker")
    job.cancel(*scancel_options)
    is_warning = "--signal=USR1" in scancel_options
    assert job.wait_for_end() == (
        "COMPLETED" if is_warning else "FAILED" if scancel_options else "CANCELLED")
    assert_results(slurm.shared_directory / "results", range(3))
    assert (read_unfinished_cause(slurm.shared_directory / "report") is None) == is_warning
    wait_until(lambda: not slurm.find_leftovers())


def test_store_serves_the_handlers_of_any_warning_from_slurm(start_slurm):
    slurm = start_slurm(3)
    numbers = [signal.SIGALRM, signal.SIGQUIT, signal.SIGABRT, signal.SIGTSTP, signal.SIGRTMIN]
    (slurm.shared_directory / "worker").write_text(SAVE_AT_EACH_SIGNAL)
    job = slurm.submit_job("--nodes=3", "--no-kill", script=f"""
        mayfly run {SLURM_OPTIONS} -- srun --overlap /usr/bin/python3 worker""")
    job.wait_for_output("started", count=3)
    for number in numbers:
        job.cancel(f"--signal={number:d}")
        job.wait_for_output(f"saved {number:d}.", count=3)


def test_run_that_gets_no_signal_learns_of_the_cancellation(start_slurm):
    """With proctrack/cgroup no child of the script gets SIGTERM. Here only an orphan gets none."""
    slurm = start_slurm(2, KillWait=60)
    (slurm.shared_directory / "worker").write_text(WORKER)
    job = slurm.submit_job("--nodes=2", "--no-kill",
                           script=f"({RUN_IN_SLURM} -- bash worker &); sleep 600")
    job.wait_for_output("started")
    job.cancel()
    wait_until(lambda: "mayfly: exit code" in job.read_output(), 30)
    assert_results(slurm.shared_directory / "results", [0])


@needs_freezer
@pytest.mark.parametrize("command", ["bash worker", "srun --overlap bash worker"])
def test_script_with_a_trap_does_not_hide_the_cancellation(start_slurm, command):
    slurm = start_slurm(2, KillWait=60, ProctrackType="proctrack/cgroup")
    (slurm.shared_directory / "worker").write_text(WORKER)
    job = slurm.submit_job("--nodes=2", "--no-kill",
                           script=f"trap true TERM; {RUN_IN_SLURM} -- {command}; true")
    worker_count = 2 if "srun" in command else 1
    job.wait_for_output("started", count=worker_count)
    job.cancel()
    job.wait_for_end()
    assert_results(slurm.shared_directory / "results", range(worker_count))
    assert read_unfinished_cause(slurm.shared_directory / "report") is not None


def test_handler_that_outlasts_the_grace_period_does_not_outlive_the_store(start_slurm):
    slurm = start_slurm(2, KillWait=60)
    (slurm.shared_directory / "worker").write_text("""
        trap 'while [ -e $MAYFLY_ROOT/results ]; do sleep 0.1; done; touch outlived; exit' TERM
        mkdir -p $MAYFLY_ROOT/results && echo started
        while :; do sleep 0.1; done""")
    job = slurm.submit_job("--nodes=2", "--no-kill", script=f"""
        exec {RUN_IN_SLURM} --grace-period 2s -- srun --overlap bash worker""")
    job.wait_for_output("started", count=2)
    job.cancel()
    job.wait_for_end()
    assert "mayfly: exit code" in job.read_output()
    assert not (slurm.shared_directory / "outlived").exists()


def test_checkpoints_are_published_at_the_time_limit(start_slurm):
    slurm = start_slurm(3, KillWait=30)
    job = submit_workers(slurm, f"exec {RUN_IN_SLURM} -- srun --overlap bash worker")
    slurm.run_client("scontrol", "update", f"JobId={job.id}", "EndTime=now+2")
    assert job.wait_for_end(120) == "TIMEOUT"
    assert_results(slurm.shared_directory / "results", range(3))


@each_process_tracker
def test_checkpoints_are_published_after_a_requeue_of_a_script(start_slurm, process_tracker):
    slurm = start_slurm(3, KillWait=30, ProctrackType=process_tracker)
    job = submit_workers(slurm, f"{RUN_IN_SLURM} -- sh -c 'srun --overlap bash worker; true'; true")
    job.requeue()
    wait_until(lambda: job.get_field("JobState") == "PENDING", 60)
    assert_results(slurm.shared_directory / "results", range(3))


def test_daemons_publish_checkpoints_of_a_job_cancelled_without_its_batch_host(start_slurm):
    slurm = start_slurm(3, KillWait=60)
    job = submit_workers(
        slurm, f"exec {RUN_IN_SLURM} --grace-period 8s -- srun --overlap bash worker")
    slurm.pause_node("node0")
    job.cancel()
    wait_until(lambda: "after a termination signal" in job.read_output(), 60)
    for name in ["result0", "result1", "result2", "checkpoint1", "checkpoint2"]:
        assert (slurm.shared_directory / "results" / name).exists()


def test_store_of_up_serves_the_batch_scripts_handler(start_slurm):
    slurm = start_slurm(3, KillWait=30)
    job = slurm.submit_job("--nodes=3", "--no-kill", script=f"""
        mayfly up {SLURM_OPTIONS} --mount /tmp/store && echo data > /tmp/store/file
        trap 'sleep 1; mayfly stage-out / results; mayfly down; exit' TERM
        echo started; while :; do sleep 0.1; done""")
    job.wait_for_output("started")
    job.cancel()
    job.wait_for_end()
    assert (slurm.shared_directory / "results/file").read_text() == "data\n"


def test_teardown_spares_a_batch_script_that_has_the_root_variable(start_slurm):
    job = start_slurm(2).submit_job(
        "--nodes=2", environment={"MAYFLY_ROOT": "/tmp/store"},
        script="""mayfly run --interface eth0 --memory 128M --disk 0 --mount $MAYFLY_ROOT -- \
            sh -c 'kill $PPID; sleep 60'; echo continued after $?""")
    job.wait_for_output("continued after 143")


# The prefix of an installation that all users can read, outside /tmp.
OPEN_MPI_5 = os.environ.get("MAYFLY_TEST_OPEN_MPI_5")


@needs_freezer
@pytest.mark.parametrize("environment, options", [
    pytest.param("", "", id="default"),
    pytest.param("OMPI_MCA_orte_launch_agent='nice orted'", "", id="agent_variable"),
    pytest.param("", "--launcher-arg=--launch-agent --launcher-arg='nice orted'", id="agent"),
    pytest.param("OMPI_MCA_plm=^rsh PRTE_MCA_plm=ssh", "", id="plm_variables"),
    *([pytest.param(f"PATH={OPEN_MPI_5}/bin:$PATH", "", id="version_5")] if OPEN_MPI_5 else [])])
def test_checkpoints_are_published_after_scancel_with_the_mpi_launcher(start_slurm, environment,
                                                                       options):
    slurm = start_slurm(3, KillWait=30, ProctrackType="proctrack/cgroup")
    job = submit_workers(slurm, f"""{environment} exec {RUN_IN_SLURM} --launcher mpi {options} \\
                                      -- srun --overlap bash worker""")
    job.cancel()
    job.wait_for_end()
    assert len(list(slurm.shared_directory.glob("results/*"))) == 6
    assert_results(slurm.shared_directory / "results", range(3))
