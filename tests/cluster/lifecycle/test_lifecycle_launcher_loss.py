"""The death of the host that runs `mayfly run`, its launcher and rank 0, with real launchers."""

import contextlib
import os
import signal
import time
from pathlib import Path

import pytest

from support.expected_failures import require_success
from support.slurm import SlurmCluster
from support.staging import read_report, read_unfinished_cause
from support.store import wait_for_exit
from support.system import find_processes, signal_processes, wait_until

NODE_COUNT = 4
FILE_COUNT = 40
WRITE_RESULTS = f"""cd "$MAYFLY_ROOT" && mkdir out &&
for index in $(seq {FILE_COUNT}); do echo $index > out/$index; done; echo started; sleep 600"""

# Takes the place of ssh: each host's Open MPI daemon runs here, with its own session directory.
LOCAL_AGENT = """#!/bin/sh
export TMPDIR="$0-$1" && mkdir -p "$TMPDIR" && shift && exec sh -c "$*"
"""


@pytest.fixture
def mpi_store(store, tmp_path):
    """A store whose mpirun treats `NODE_COUNT` loopback addresses as remote hosts."""
    agent, host_file = tmp_path / "agent", tmp_path / "hosts"
    agent.write_text(LOCAL_AGENT)
    agent.chmod(0o755)
    host_file.write_text("".join(f"127.0.0.{index + 2}\n" for index in range(NODE_COUNT)))
    store.environment = {
        "OMPI_MCA_plm_rsh_agent": str(agent),
        "OMPI_MCA_orte_default_hostfile": str(host_file),
        "OMPI_MCA_oob_tcp_if_include": "lo",
        "OMPI_MCA_rtc": "^hwloc",
    }
    return store


def start_job(store, launcher, *options):
    job = store.spawn_cli("run", *store.get_options(NODE_COUNT), "--launcher", launcher, *options,
                          "--silence-timeout", "15s", "--", "sh", "-c", WRITE_RESULTS)
    assert job.stdout.readline() == "started\n"
    return job


def get_stage_out_options(directory):
    return ["--stage-out", "/out", directory / "archive", "--report", directory / "report"]


def find_named_processes(store, names):
    return [pid for pid, name in find_processes(store.directory).items() if name in names]


def get_parent_pid(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().split()[3])


def kill_launching_host(store, job):
    pids = find_named_processes(store, ["mayfly-monitor", "mpirun", "srun"])
    children = Path(f"/proc/{job.pid}/task/{job.pid}/children").read_text().split()
    pids += [job.pid, store.get_node(0)["pid"], -os.getpgid(int(children[-1]))]
    signal_processes(pids, signal.SIGSTOP)  # No victim may react to the death of another.
    signal_processes(pids, signal.SIGKILL)


def assert_staged_out(directory):
    assert read_unfinished_cause(directory / "report") is not None
    records = read_report(directory / "report").values()
    assert [record["status"] for record in records] == ["ok"] * FILE_COUNT
    for index in range(1, FILE_COUNT + 1):
        assert (directory / f"archive/{index}").read_text() == f"{index}\n"


def test_daemons_outlive_mpirun_until_they_have_staged_out(mpi_store, tmp_path):
    job = start_job(mpi_store, "mpi", *get_stage_out_options(tmp_path))
    assert "mayfly-task" in find_processes(mpi_store.directory).values()
    kill_launching_host(mpi_store, job)
    wait_until(lambda: "mayfly-task" not in find_processes(mpi_store.directory).values())
    assert not read_report(tmp_path / "report")
    mpi_store.assert_nothing_left(timeout_seconds=60)
    assert_staged_out(tmp_path)


def test_daemons_of_a_job_without_results_end_once_its_owner_is_lost(mpi_store):
    kill_launching_host(mpi_store, start_job(mpi_store, "mpi"))
    mpi_store.assert_nothing_left(timeout_seconds=60)
    assert "`mayfly run` was silent" in mpi_store.read_logs()


@pytest.mark.parametrize("launcher, task_name", [("local", "mayfly"), ("mpi", "mayfly-task")])
def test_killed_tasks_leave_no_busy_mount_or_paused_daemon(start_store, launcher, task_name):
    store = start_store(NODE_COUNT, "--launcher", launcher)
    with contextlib.ExitStack() as cleanup:
        for mount in store.mounts:
            cleanup.callback(os.close, os.open(mount, os.O_PATH))
        node = store.get_node(1)
        store.pause_node(1)
        if launcher == "mpi":
            # Once the other daemons have exited, it waits over a minute for a plan of this one.
            os.kill(get_parent_pid(node["supervisor_pid"]), signal.SIGKILL)
            wait_until(lambda: node["pid"] not in find_processes(store.directory), 10)
        signal_processes(find_named_processes(store, [task_name]), signal.SIGKILL)
        store.assert_nothing_left()


def test_paused_daemon_whose_task_is_killed_last_is_not_left(start_store):
    store = start_store(NODE_COUNT, "--launcher", "mpi")
    with contextlib.ExitStack() as cleanup:
        for mount in store.mounts:
            cleanup.callback(os.close, os.open(mount, os.O_PATH))
        other_nodes = [store.get_node(rank) for rank in range(NODE_COUNT - 1)]
        store.pause_node(NODE_COUNT - 1)
        signal_processes([get_parent_pid(node["supervisor_pid"]) for node in other_nodes],
                         signal.SIGKILL)
        wait_until(lambda: all(node["pid"] not in find_processes(store.directory)
                               for node in other_nodes))
        signal_processes(find_named_processes(store, ["mayfly-task"]), signal.SIGKILL)
        # Its supervisor polls it for 80 s, since it may hold the plan of a stage-out.
        store.assert_nothing_left(timeout_seconds=180)


def test_daemons_stage_out_before_slurm_notices_the_death(store, tmp_path):
    with SlurmCluster(NODE_COUNT) as slurm:
        slurm.run_client("salloc", "--no-shell", "--no-kill", f"--nodes={NODE_COUNT}")
        store.environment = slurm.environment | {"SLURM_JOB_ID": "1"}
        kill_launching_host(store, start_job(store, "slurm", *get_stage_out_options(tmp_path)))
        store.assert_nothing_left(timeout_seconds=60)
    assert_staged_out(tmp_path)


def assert_store_stays_ready(store, ready_count):
    time.sleep(3)  # Open MPI ends its tasks within two seconds.
    store.wait_until_protected(ready_count)
    assert (store.mounts[-1] / "file").read_text() == "data"


def test_store_from_up_outlives_mpirun(mpi_store):
    mpi_store.start(NODE_COUNT, "--launcher=mpi")
    (mpi_store.mounts[0] / "file").write_text("data")
    signal_processes(find_named_processes(mpi_store, ["mpirun"]), signal.SIGKILL)
    wait_until(lambda: not find_named_processes(mpi_store, ["mayfly-task"]))
    assert_store_stays_ready(mpi_store, NODE_COUNT)


def test_crash_of_one_host_ends_no_task_of_another(mpi_store):
    # With this radix, Open MPI builds a tree as it does by default above 64 hosts.
    mpi_store.environment |= {"OMPI_MCA_routed_radix": "1"}
    mpi_store.start(NODE_COUNT, "--launcher=mpi")
    (mpi_store.mounts[0] / "file").write_text("data")
    pids = [mpi_store.get_node(0)["supervisor_pid"]]
    for _ in ("mayfly-task", "orted"):
        pids.append(get_parent_pid(pids[-1]))
    signal_processes(pids, signal.SIGSTOP)
    signal_processes(pids, signal.SIGKILL)
    assert_store_stays_ready(mpi_store, NODE_COUNT - 1)
    assert len(find_named_processes(mpi_store, ["mayfly-task"])) == NODE_COUNT - 1


def test_job_keeps_a_node_that_is_signalled_during_the_stage_in(store, tmp_path):
    (tmp_path / "in").mkdir()
    (tmp_path / "in/scan").write_bytes(os.urandom(6 << 20))
    script = 'IFS=:; for mount in $MAYFLY_MOUNTS; do mkdir -p "$mount/out/${mount##*/}"; done'
    job = store.spawn_cli("run", *store.get_options(3), "--staging=blocking",
                          "--archive-bandwidth=1M", "--stage-in", tmp_path / "in", "/in",
                          "--stage-out", "/out", tmp_path / "out", "--", "sh", "-ec", script)
    assert job.stderr.readline().startswith("stage-in")
    os.kill(store.get_node(2)["supervisor_pid"], signal.SIGTERM)
    wait_for_exit(job)
    assert sorted(os.listdir(tmp_path / "out")) == ["0", "1", "2"]


def test_job_finishes_if_the_only_signalled_supervisor_replies_first(store, tmp_path):
    script = (f'mkdir "$MAYFLY_ROOT/out"; touch {tmp_path}/started; '
              f"until [ -e {tmp_path}/may_exit ]; do sleep 0.01; done")
    job = store.spawn_cli("run", *store.get_options(3), "--stage-out", "/out", tmp_path / "out",
                          "--", "sh", "-ec", script)
    wait_until((tmp_path / "started").exists)
    *other_pids, signalled_pid = [store.get_node(rank)["supervisor_pid"] for rank in range(3)]
    os.kill(signalled_pid, signal.SIGTERM)
    signal_processes(other_pids, signal.SIGSTOP)
    (tmp_path / "may_exit").touch()
    time.sleep(0.2)
    signal_processes(other_pids, signal.SIGCONT)
    wait_for_exit(job)


@pytest.mark.parametrize("has_remote_hosts", [False, True])
def test_killed_open_mpi_leaves_no_session_directory(request, store, tmp_path, has_remote_hosts):
    if has_remote_hosts:
        request.getfixturevalue("mpi_store")
    store.environment["TMPDIR"] = str(tmp_path)
    job = start_job(store, "mpi")
    task_parents = [int(Path(f"/proc/{pid}/stat").read_text().split()[3])
                    for pid in find_named_processes(store, ["mayfly-task"])]
    pids = [*task_parents, *find_named_processes(store, ["mpirun"]), job.pid]
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        signal_processes(pids, signal_number)
    store.assert_nothing_left(60)
    assert not list(tmp_path.rglob("ompi.*"))


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="Mayfly removes the directory only after the bring-up")
def test_open_mpi_that_is_killed_during_the_bring_up_leaves_no_session_directory(store, tmp_path):
    store.environment["TMPDIR"] = str(tmp_path)
    with require_success():
        # mpirun starts this task in place of the daemons, so the bring-up cannot end.
        job = store.spawn_cli("run", *store.get_options(2), "--launcher", "mpi",
                              "--launcher-arg=sh", "--launcher-arg=-c",
                              f"--launcher-arg=touch {tmp_path}/started; "
                              "while kill -0 $PPID; do sleep 0.1; done", "--", "true")
        wait_until((tmp_path / "started").exists)
        signal_processes(find_named_processes(store, ["mpirun"]), signal.SIGKILL)
        assert job.wait(60) == 121
    assert not list(tmp_path.rglob("ompi.*"))
