"""Bring-up is ready by its deadline, or names the cause and leaves nothing (P5)."""

import os
import resource
import signal
import subprocess
import sys

import pytest

from support.slurm import CPUS_PER_NODE, SlurmCluster
from support.store import wait_for_exit
from support.system import find_processes, wait_until

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="mount namespaces need root")

WITHOUT_FUSE_DEVICE = [
    *("unshare", "--mount", "sh", "-c"),
    'mount --bind -o nodev /dev/fuse /dev/fuse && exec "$0" "$@"',
]

FAULTY_MPIRUN = """\
#!{python}
import os, subprocess, sys
command = sys.argv[sys.argv.index("daemon") - 1:]
tasks = [subprocess.Popen(command, env=os.environ | dict(OMPI_COMM_WORLD_RANK=str(rank)))
         for rank in {ranks}]
print("output of the launcher", flush=True)
sys.exit(max([task.wait() for task in tasks], default=7))
"""


def install_faulty_mpirun(store, directory, ranks):
    """Makes the launcher `mpi` start exactly `ranks`."""
    (directory / "mpirun").write_text(FAULTY_MPIRUN.format(python=sys.executable, ranks=ranks))
    (directory / "mpirun").chmod(0o755)
    store.environment["PATH"] = f"{directory}:{os.environ['PATH']}"


def fail_bring_up(store, *options, expected_code=1, **run_options):
    """Returns the error message of `mayfly up`."""
    arguments = ["up", *store.get_options(4), *options]
    result = store.run_cli(*arguments, expected_code=expected_code, **run_options)
    store.assert_nothing_left()
    return result.stderr


def get_listen_addresses(store):
    lines = subprocess.check_output(["ss", "-Hltnp"], text=True).splitlines()
    markers = [f"pid={pid}," for pid in find_processes(store.directory)]
    return [line.split()[3] for line in lines if any(marker in line for marker in markers)]


def assert_mounts_share_files(mounts):
    assert [os.listdir(mount) for mount in mounts] == [[]] * len(mounts)
    (mounts[0] / "file").write_text("shared")
    assert {(mount / "file").read_text() for mount in mounts} == {"shared"}


@pytest.mark.sanitizer
@pytest.mark.parametrize("launcher", ["local", "mpi"])
def test_each_rank_gets_a_working_mount(start_store, launcher):
    store = start_store(4, "--launcher", launcher)
    assert len(set(store.mounts)) == 4
    assert_mounts_share_files(store.mounts)


def test_srun_starts_one_daemon_for_each_node(store):
    with SlurmCluster(3) as slurm:
        store.environment = slurm.environment
        store.start(3, "--launcher", "slurm")
        assert_mounts_share_files(store.mounts)
        store.run_cli("down")
        slurm.wait_until_idle()


def test_srun_step_has_all_cores_despite_the_variables_for_workers(store):
    with SlurmCluster(2) as slurm:
        slurm.run_client("salloc", "--no-shell", "--nodes=2", "--exclusive")
        store.environment = slurm.environment | {
            "SLURM_JOB_ID": "1", "SLURM_EXACT": "1", "SLURM_NTASKS_PER_GPU": "2",
            "SRUN_CPUS_PER_TASK": "1"}
        store.start(2, "--launcher", "slurm")
        assert f" CPUs={2 * CPUS_PER_NODE} " in slurm.run_client("scontrol", "show", "step", "1.0")
        store.run_cli("down")


def test_daemons_with_mount_directories_of_their_own_use_them(store, daemons):
    mounts = [store.directory / f"mount {rank}" for rank in range(4)]
    supervisors = [daemons.spawn_rank(rank, "--mount", f"{mounts[rank]}/") for rank in range(4)]
    assert all("is ready" in supervisor.stderr.readline() for supervisor in supervisors)
    assert store.get_mounts() == mounts
    assert_mounts_share_files(mounts)


def test_local_store_listens_only_on_loopback_and_within_its_ports(store):
    store.start(2, "--interface", "", "--ports", "21000-21999", "--s3-ports", "21000-21999")
    addresses = [address.split(":") for address in get_listen_addresses(store)]
    assert len(addresses) == 8
    assert all(host == "127.0.0.1" and 21000 <= int(port) <= 21999 for host, port in addresses)


@pytest.mark.parametrize(
    "ranks, expected_message",
    [
        ([0, 2], "missing at the deadline: ranks 1, 3"),
        ([1, 2, 3], "no verdict from rank 0"),
        ([0, 1, 1, 2], "duplicate rank 1"),
        ([0, 0, 1, 2], "duplicate rank 0"),
    ],
)
def test_every_daemon_names_wrong_ranks(store, daemons, ranks, expected_message):
    for supervisor in [daemons.spawn_rank(rank, "--deadline", "3s") for rank in ranks]:
        assert expected_message in wait_for_exit(supervisor, 1, timeout=10).stderr
    store.assert_nothing_left()


@pytest.mark.parametrize(
    "ranks, expected_message",
    [
        ([0, 2], "missing at the deadline: ranks 1, 3"),
        ([2, 3], "missing at the deadline: ranks 0-1"),
        ([0, 1, 1, 2], "duplicate rank 1"),
        ([0, 0, 1, 2], "duplicate rank 0"),
        ([], "exited with status 7; the launcher's output begins:\noutput of the launcher"),
    ],
)
def test_up_names_the_fault_of_a_launcher(store, tmp_path, ranks, expected_message):
    install_faulty_mpirun(store, tmp_path, ranks)
    message = fail_bring_up(store, "--launcher", "mpi", "--deadline", "3s", timeout=10)
    assert expected_message in message


def test_missing_launcher_is_named(store, tmp_path):
    store.environment["PATH"] = str(tmp_path)
    assert "cannot run srun: No such file" in fail_bring_up(store, "--launcher", "slurm")


def test_rank_that_hangs_after_registering_is_named(store, daemons):
    supervisors = [daemons.spawn_rank(rank, "--deadline", "4s") for rank in range(3)]
    wait_until(lambda: len(list(store.directory.glob("disk/*"))) == 3)
    supervisors.pop().send_signal(signal.SIGSTOP)
    supervisors.append(daemons.spawn_rank(3, "--deadline", "4s"))
    for supervisor in supervisors:
        assert "at the deadline: rank 2" in wait_for_exit(supervisor, 1, timeout=10).stderr


def test_unwritable_disk_directory_is_named(store, tmp_path):
    (tmp_path / "file").touch()  # Unlike a mode, this stops root too.
    message = fail_bring_up(store, "--disk-dir", tmp_path / "file")
    assert f"{tmp_path}/file" in message and "Not a directory" in message


def test_failure_of_one_node_reaches_all_ranks(store, daemons, tmp_path):
    (tmp_path / "occupied").mkdir(0o750)
    (tmp_path / "occupied/file").write_text("kept")
    supervisors = [daemons.spawn_rank(rank) for rank in range(3)]
    supervisors.append(daemons.spawn_rank(3, "--mount", tmp_path / "occupied"))
    for supervisor in supervisors:
        message = wait_for_exit(supervisor, 1, timeout=20).stderr
        assert f"rank 3: cannot mount over {tmp_path}/occupied: Directory not empty" in message
    store.assert_nothing_left()
    assert (tmp_path / "occupied/file").read_text() == "kept"


@needs_root
def test_inaccessible_fuse_device_is_explained(store):
    message = fail_bring_up(store, command_prefix=WITHOUT_FUSE_DEVICE)
    assert "cannot open /dev/fuse: Permission denied; ask an administrator" in message


@needs_root
def test_successive_stores_do_not_exhaust_the_ports(store):
    script = ("ip link set lo up && echo 40000 40099 > /proc/sys/net/ipv4/ip_local_port_range && "
              'for _ in $(seq 10); do "$0" "$@" || exit; done')
    store.run_job(4, "--", "true", command_prefix=["unshare", "--net", "sh", "-c", script])


def test_low_descriptor_limit_is_raised_or_reported(store):
    message = fail_bring_up(store, command_prefix=["prlimit", "--nofile=100:100"])
    assert "(ulimit -Hn) is 100" in message
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    prefix = ["prlimit", f"--nofile=100:{hard_limit}"]
    store.run_job(4, "--", "true", command_prefix=prefix)


@pytest.mark.parametrize(
    "options, expected_code, expected_message",
    [
        (["--memory", "lots"], 2, "--memory: 'lots' is not a size"),
        (["--nodes", "1"], 2, "at least 2 nodes to keep two copies"),
        (["--colour"], 2, "--colour"),
        (["--memory", "1M"], 1, "--memory of 1048576 bytes is too small"),
        (["--interface", "absent0"], 1, "no network interface 'absent0'"),
        (["--ports", "22000-22001"], 1, "no port from 22000 to 22001 is free"),
    ],
)
def test_bad_option_is_named(store, options, expected_code, expected_message):
    assert expected_message in fail_bring_up(store, *options, expected_code=expected_code)


def test_wrong_secret_is_named(store, daemons, tmp_path):
    (tmp_path / "wrong").write_text("not the secret of this job")
    supervisors = [daemons.spawn_rank(rank, "--deadline", "3s") for rank in range(3)]
    unauthenticated_rank = daemons.spawn_rank(3, "--secret-file", tmp_path / "wrong")
    assert "secret" in wait_for_exit(unauthenticated_rank, 1).stderr
    for supervisor in supervisors:
        assert "a wrong secret was presented for rank 3" in wait_for_exit(supervisor, 1).stderr
    store.assert_nothing_left()
