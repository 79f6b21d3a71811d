"""With --min-nodes, bring-up excludes bad ranks, names them, and the store works without them."""

import fcntl
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from support.expected_failures import require_success
from support.manual_daemons import wait_until_ready
from support.store import wait_for_exit
from support.system import find_processes, signal_processes, wait_until
from lifecycle.test_bring_up import assert_mounts_share_files, fail_bring_up, install_faulty_mpirun


def assert_ready_without(store, excluded_ranks):
    status = store.get_status()
    assert (status["state"], status["evictions"]) == ("ready", 0)
    assert [node["state"] for node in status["nodes"]] == [
        "excluded" if rank in excluded_ranks else "ready" for rank in range(4)]
    assert_mounts_share_files([mount for rank, mount in enumerate(store.get_mounts())
                               if rank not in excluded_ranks])


def occupy_mount_points(directory, ranks):
    for rank in ranks:
        (directory / str(rank)).mkdir(parents=True)
        (directory / str(rank) / "file").touch()


def test_job_runs_without_missing_ranks(store, tmp_path):
    install_faulty_mpirun(store, tmp_path, [0, 3])
    result = store.run_job(
        4, "--launcher", "mpi", "--min-nodes", "2", "--deadline", "8s", "--allow-unguarded-hosts",
        "--stage-out", "/", tmp_path / "archive",
        "--", "sh", "-c", 'printf %s "$MAYFLY_HOSTS" > "$MAYFLY_ROOT/hosts"')
    assert "excluded rank 1: missing" in result.stderr
    assert "excluded rank 2: missing" in result.stderr
    assert (tmp_path / "archive/hosts").read_text() == os.uname().nodename
    store.assert_nothing_left()


def test_missing_rank_whose_host_cannot_be_blocked_fails_bring_up(store, tmp_path):
    install_faulty_mpirun(store, tmp_path, [0, 1, 3])
    message = fail_bring_up(store, "--launcher", "mpi", "--min-nodes", "2", "--deadline", "8s")
    assert "pass --allow-unguarded-hosts" in message


def test_ranks_that_cannot_mount_are_excluded_without_a_wait(store, tmp_path):
    occupy_mount_points(tmp_path / "mounts", [1, 2])
    result = store.run_cli("up", *store.get_options(4), "--min-nodes", "2", "--deadline", "1h",
                           "--mount", tmp_path / "mounts")
    assert result.stdout.startswith("ready: 2 nodes")
    assert f"excluded rank 2: cannot mount over {tmp_path}/mounts/2" in result.stderr
    assert_ready_without(store, [1, 2])


@pytest.mark.parametrize(
    "bad_ranks, expected_message",
    [([1, 2], "--min-nodes is 3, and bring-up had already excluded rank"), ([0], "rank 0: cannot")],
)
def test_too_many_failures_or_that_of_rank_0_end_bring_up(store, tmp_path, bad_ranks,
                                                          expected_message):
    occupy_mount_points(tmp_path / "mounts", bad_ranks)
    message = fail_bring_up(store, "--min-nodes", "3", "--mount", tmp_path / "mounts")
    assert expected_message in message


def test_minimum_above_the_node_count_is_refused(store):
    message = fail_bring_up(store, "--min-nodes", "5", expected_code=2)
    assert "--min-nodes 5 exceeds the node count 4" in message


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_rank_that_hangs_or_crashes_is_excluded_and_can_join_later(store, daemons, signal_number):
    options = ["--min-nodes", "3", "--deadline", "10s"]
    supervisors = [daemons.spawn_rank(rank, *options) for rank in range(3)]
    wait_until(lambda: len(list(store.directory.glob("disk/*"))) == 3)
    victim = supervisors.pop()
    victim.send_signal(signal_number)
    supervisors.append(daemons.spawn_rank(3, *options))
    for supervisor in supervisors:
        wait_until_ready(supervisor)
    if signal_number == signal.SIGSTOP:
        victim.terminate()
        victim.send_signal(signal.SIGCONT)
    wait_for_exit(victim, None)
    assert_ready_without(store, [2])

    wait_until_ready(daemons.spawn_rank(2, *options))
    store.wait_until_protected(4)
    assert (store.get_mounts()[2] / "file").read_text() == "shared"


def test_mount_directory_of_an_excluded_node_fails(store, daemons, tmp_path):
    supervisors = [daemons.spawn_rank(rank, "--min-nodes=3") for rank in range(3)]
    options = ["--min-nodes=3", "--mount", tmp_path / "mount"]
    excluded = daemons.spawn_rank(3, *options, "--disk-dir=/proc/missing")
    wait_until_ready(supervisors[0])
    excluded.wait(60)
    command = ["mkdir", "--parents", tmp_path / "mount/results"]
    assert subprocess.run(command, timeout=60).returncode != 0

    wait_until_ready(daemons.spawn_rank(3, *options))
    store.wait_until_protected(4)
    subprocess.run(command, timeout=60, check=True)
    assert (store.get_mounts()[0] / "results").is_dir()


WORKER_ON_NODE2 = """srun --overlap --nodes 1 --ntasks 1 --nodelist node2 \\
    sh -c 'mkdir -p $MAYFLY_ROOT/results; echo mkdir status $?'"""


def assert_nothing_left_in_slurm(slurm):
    wait_until(lambda: not slurm.find_leftovers(), 60)
    for host in slurm.hosts.values():
        wait_until(lambda: not any(host.get_external_path("/tmp").glob("mayfly*")), 60)


@pytest.mark.parametrize("options", [
    "--min-nodes 2 --disk 256M --disk-dir /tmp/disk",
    "--min-nodes 2 --launcher-arg=sh --launcher-arg=start",
    "--nodes 2",
    "--nodes 2 --launcher mpi",
], ids=["failed_check", "missing_rank", "smaller_store", "smaller_mpi_store"])
def test_worker_on_a_slurm_node_without_a_mount_gets_an_error(start_slurm, options):
    slurm = start_slurm(3)
    slurm.run_as_user("touch", "/tmp/disk", node_name="node2")
    (slurm.shared_directory / "start").write_text('[ $SLURMD_NODENAME = node2 ] || exec "$@"')
    job = slurm.submit_job("--nodes=3", script=f"""
        exec mayfly run --interface eth0 --memory 128M --disk 0 --no-preload {options} -- \\
          {WORKER_ON_NODE2}""")
    assert job.wait_for_end() == "COMPLETED"
    assert "mkdir status 1" in job.read_output()
    assert_nothing_left_in_slurm(slurm)


def test_consecutive_stores_of_a_slurm_job_each_block_the_other_node(start_slurm):
    slurm = start_slurm(3)
    job = slurm.submit_job("--nodes=3", script=f"""set -e
        for node_count in 2 2 3 2; do
          mayfly run --interface eth0 --memory 128M --disk 0 --no-preload --nodes $node_count -- \\
            {WORKER_ON_NODE2.replace("mkdir -p", "sleep 1; mkdir -p")}
        done""")
    assert job.wait_for_end() == "COMPLETED"
    assert re.findall(r"mkdir status (\d)", job.read_output()) == ["1", "1", "0", "1"]
    assert_nothing_left_in_slurm(slurm)


def test_late_block_task_does_not_unblock_the_next_store(start_slurm):
    slurm = start_slurm(3)
    (slurm.shared_directory / "worker").write_text(WORKER_ON_NODE2)
    job = slurm.submit_job("--nodes=3", script="""
        for name in first second; do
          mayfly run --interface eth0 --memory 128M --disk 0 --no-preload --nodes 2 \\
            --state-dir /tmp/$name --mount /tmp/mount -- sh -c "
              echo $name started; until [ -e $name ]; do sleep 0.1; done; sh worker"
        done""")
    job.wait_for_output("first started")
    host = slurm.hosts["node2"]
    pids = [pid for pid, name in host.find_processes().items() if name.startswith("mayfly")]
    signal_processes(pids, signal.SIGSTOP)
    (slurm.shared_directory / "first").touch()
    job.wait_for_output("second started")
    signal_processes(pids, signal.SIGCONT)
    wait_until(lambda: not host.get_external_path("/tmp/first").exists(), 60)
    (slurm.shared_directory / "second").touch()
    job.wait_for_end()
    assert re.findall(r"mkdir status (\d)", job.read_output()) == ["1", "1"]


def submit_job_that_loses_node3(slurm, options, is_noticed):
    job = slurm.submit_job("--nodes=4", "--no-kill", script=f"""
        echo started; until [ -e proceed ]; do sleep 0.1; done
        exec mayfly run --interface eth0 --memory 128M --disk 0 --no-preload {options} -- \\
          {WORKER_ON_NODE2}""")
    job.wait_for_output("started")
    slurm.power_off_node("node3")
    if is_noticed:
        slurm.remove_node("node3")
    (slurm.shared_directory / "proceed").touch()
    job.wait_for_output("mayfly: exit code 0")
    return job


@pytest.mark.parametrize("is_noticed", [False, True])
def test_slurm_node_that_is_dead_at_the_launch_is_excluded(start_slurm, is_noticed):
    job = submit_job_that_loses_node3(start_slurm(4), "--min-nodes 3 --deadline 60s", is_noticed)
    assert "excluded rank 3: missing" in job.read_output()
    assert "mkdir status 0" in job.read_output()


@pytest.mark.parametrize("options", [
    "--nodes 3 --launcher-arg=--exclude=node1",
    "--launcher-arg=-x --launcher-arg=./excluded --launcher-arg=env",
    "--launcher mpi",
], ids=["exclude_argument", "exclude_file", "mpi"])
def test_dead_slurm_node_is_excluded_with_launcher_options(start_slurm, options):
    slurm = start_slurm(4)
    job = slurm.submit_job("--nodes=4", "--no-kill", script=f"""
        (echo '# node2 is repaired'; echo node1) > excluded
        echo started; until [ -e proceed ]; do sleep 0.1; done
        mayfly run --interface eth0 --memory 128M --disk 0 --no-preload --min-nodes 2 \\
          --deadline 60s {options} -- printenv MAYFLY_HOSTS
        echo run status $?""")
    job.wait_for_output("started")
    slurm.power_off_node("node3")
    (slurm.shared_directory / "proceed").touch()
    job.wait_for_output("run status")
    expected_hosts = "node0,node1,node2" if "mpi" in options else "node0,node2"
    assert {expected_hosts, "run status 0"} <= set(job.read_output().splitlines())
    assert "excluded rank" in job.read_output()
    for name in expected_hosts.split(","):
        wait_until(lambda: not any(slurm.hosts[name].get_external_path("/tmp").glob("ompi.*")))


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="mpirun starts no rank until all its daemons have reported")
def test_node_that_dies_while_open_mpi_starts_is_excluded(start_slurm):
    with require_success():
        slurm = start_slurm(3)
        agent = slurm.shared_directory / "agent"
        agent.write_text(f"""#!/bin/sh
            [ $SLURMD_NODENAME = node2 ] && touch {agent}.started && exec sleep 600
            exec orted "$@" """)
        agent.chmod(0o755)
        job = slurm.submit_job("--nodes=3", "--no-kill", script=f"""
            OMPI_MCA_orte_launch_agent={agent} mayfly run --launcher mpi --interface eth0 \\
              --memory 128M --disk 0 --min-nodes 2 --deadline 10s -- true
            echo run status $?""")
        wait_until(agent.with_suffix(".started").exists, 60)
        slurm.power_off_node("node2")
        job.wait_for_output("run status")
    assert "run status 0" in job.read_output()


def test_store_has_the_nodes_of_its_component_of_a_heterogeneous_job(start_slurm):
    # Only the backfill scheduler starts such a job.
    slurm = start_slurm(4, SchedulerParameters="bf_interval=1")
    job = slurm.submit_job("--nodes=3", ":", "--nodes=1", script="""
        exec mayfly run --interface eth0 --memory 128M --disk 0 --min-nodes 2 -- \\
          printenv MAYFLY_HOSTS""")
    job.wait_for_output("mayfly: exit code 0")
    assert re.search(r"^node\d,node\d,node\d$", job.read_output(), re.MULTILINE)


def test_node_beyond_the_store_is_blocked_in_a_job_that_has_lost_another(start_slurm):
    job = submit_job_that_loses_node3(start_slurm(4), "--nodes 2", is_noticed=True)
    assert "mkdir status 1" in job.read_output()


def test_preloaded_worker_does_not_start_on_a_node_that_has_lost_its_mount(start_slurm):
    slurm = start_slurm(3)
    job = slurm.submit_job("--nodes=3", script=f"""
        exec mayfly run --interface eth0 --memory 128M --disk 0 -- bash -c '
          echo started; until [ -e proceed ]; do sleep 0.1; done; "$@"' bash {WORKER_ON_NODE2}""")
    job.wait_for_output("started")
    # As after a reboot, the next process on node2 finds an empty /tmp.
    subprocess.run([*slurm.hosts["node2"].get_command_prefix("/"), "mount", "-t", "tmpfs", "none",
                    "/tmp"], check=True, timeout=60)
    (slurm.shared_directory / "proceed").touch()
    job.wait_for_end()
    assert "sh is not started on node2" in job.read_output()


def submit_job_without_block(slurm, options="", command=WORKER_ON_NODE2):
    """A file in place of its state directory keeps node2 from both the store and the block."""
    slurm.run_as_user("touch", "/tmp/state", node_name="node2")
    job = slurm.submit_job("--nodes=3", script=f"""
        exec mayfly run --interface eth0 --memory 128M --disk 0 --min-nodes 2 {options} \\
          --state-dir /tmp/state --mount /tmp/mount -- {command}""")
    job.wait_for_end()
    if "excluded rank 2" not in job.read_output():
        pytest.fail("bring-up did not exclude rank 2")
    return job


def test_preloaded_worker_does_not_start_on_a_node_without_a_block(start_slurm):
    job = submit_job_without_block(start_slurm(3))
    assert "sh is not started on node2" in job.read_output()
    assert job.get_field("ExitCode") == "125:0"


def test_plain_worker_gets_an_error_on_a_node_without_a_block(start_slurm):
    slurm = start_slurm(3)
    (slurm.shared_directory / "steps").write_text(f"""
        for variables in ALL NONE MAYFLY_ROOT; do
          srun --overlap --nodes 2 --ntasks 2 --nodelist $MAYFLY_HOSTS --export=$variables \\
            /bin/sh -c 'echo started with prolog [$SLURM_TASK_PROLOG]'
        done
        {WORKER_ON_NODE2}""")
    output = submit_job_without_block(slurm, "--no-preload", "sh steps").read_output()
    assert output.count("started with prolog []") == 6
    assert "sh is not started on node2" in output
    assert "mkdir status 0" not in output


@pytest.mark.parametrize("option", ["--task-prolog=/bin/true", "--export=MAYFLY_ROOT"])
def test_plain_worker_with_own_options_gets_an_error_on_a_node_without_a_block(start_slurm, option):
    command = WORKER_ON_NODE2.replace("srun", f"srun {option}")
    job = submit_job_without_block(start_slurm(3), "--no-preload", command)
    assert "mkdir status 0" not in job.read_output()
    assert job.get_field("ExitCode") == "125:0"


def test_plain_worker_of_slurms_own_srun_gets_an_error_without_a_block(start_slurm, request):
    command = WORKER_ON_NODE2.replace("srun", shutil.which("srun"))
    output = submit_job_without_block(start_slurm(3), "--no-preload", command).read_output()
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError,
                                          reason="no code of Mayfly runs in that step"))
    assert "mkdir status 0" not in output


def test_srun_selects_no_node_without_a_block(start_slurm):
    slurm = start_slurm(3)
    (slurm.shared_directory / "steps").write_text("""
        srun --overlap -N1 -n1 --exclude node0 printenv SLURMD_NODENAME
        srun --overlap -N1 -n1 --exclude node0,node1 printenv SLURMD_NODENAME
        srun --overlap printenv SLURMD_NODENAME""")
    job = submit_job_without_block(slurm, "--no-preload", "sh steps")
    assert re.findall(r"^node\d$", job.read_output(), re.MULTILINE) == ["node1"]
    assert "srun excludes node2" in job.read_output()
    assert job.get_field("JobState") == "FAILED"


def test_up_fails_with_a_slurm_node_without_a_block(start_slurm):
    slurm = start_slurm(3)
    slurm.run_as_user("touch", "/tmp/state", node_name="node2")
    job = slurm.submit_job("--nodes=3", script="""
        exec mayfly up --interface eth0 --memory 128M --disk 0 --min-nodes 2 \\
          --state-dir /tmp/state""")
    assert job.wait_for_end() == "FAILED"
    assert "pass --allow-unguarded-hosts" in job.read_output()
    assert_nothing_left_in_slurm(slurm)


@pytest.mark.parametrize("hung_rank", [1, 2])
def test_rank_that_hangs_in_the_ready_check_is_excluded_alone(store, daemons, tmp_path, hung_rank):
    options = ["--min-nodes=2", "--deadline=60s"]
    (tmp_path / "mount").mkdir()
    descriptor = os.open(tmp_path / "mount", os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)  # Rank 3 cannot mount, so no ready check begins.
    supervisors = [daemons.spawn_rank(rank, *options) for rank in range(3)]
    supervisors.append(daemons.spawn_rank(3, *options, "--mount", tmp_path / "mount"))
    victim = supervisors.pop(hung_rank)
    wait_until(lambda: list(find_processes(store.directory).values()).count("mayfly-data") == 3)
    time.sleep(1)  # If the victim has not yet reported its start, it hangs in the earlier phase.
    children = Path(f"/proc/{victim.pid}/task/{victim.pid}/children").read_text().split()
    pids = [victim.pid, *map(int, children)]
    signal_processes(pids, signal.SIGSTOP)
    os.close(descriptor)
    try:
        for supervisor in supervisors:
            wait_until_ready(supervisor)
        assert_ready_without(store, [hung_rank])
    finally:
        signal_processes(pids, signal.SIGKILL)
