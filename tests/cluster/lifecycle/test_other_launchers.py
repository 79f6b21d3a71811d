"""Stores that MPICH's Hydra or a --launcher-command starts."""

import os
import shutil
import signal
from pathlib import Path

import pytest

from support.staging import read_report
from support.system import find_processes, signal_processes, wait_until

NODE_COUNT = 4

# Takes the place of ssh, to which Hydra passes an option and the host.
LOCAL_AGENT = """#!/bin/sh
shift 2 && exec sh -c "$*"
"""

# Sets the rank variable of PALS, and no task count.
CUSTOM_LAUNCHER = """#!/bin/sh
count=$1 && shift
for rank in $(seq 0 $((count - 1))); do PALS_RANKID=$rank "$@" & done
wait
"""


def write_program(path, text):
    path.write_text(text)
    path.chmod(0o755)
    return path


@pytest.fixture
def hydra_store(store, tmp_path):
    """A store whose Hydra treats `NODE_COUNT` loopback addresses as hosts with 8 slots each."""
    bin_directory, host_file = tmp_path / "bin", tmp_path / "hosts"
    bin_directory.mkdir()
    for name in ("mpirun", "mpiexec"):
        (bin_directory / name).symlink_to(shutil.which("mpiexec.hydra"))
    (bin_directory / "hydra_pmi_proxy").symlink_to(shutil.which("hydra_pmi_proxy"))
    host_file.write_text("".join(f"127.0.0.{index + 2}:8\n" for index in range(NODE_COUNT)))
    store.environment = {
        "PATH": f"{bin_directory}:{os.environ['PATH']}",
        "HYDRA_HOST_FILE": str(host_file),
        "HYDRA_IFACE": "lo",
        "HYDRA_LAUNCHER": "ssh",
        "HYDRA_LAUNCHER_EXEC": str(write_program(tmp_path / "agent", LOCAL_AGENT)),
    }
    return store


def get_options_without_node_count(store):
    options = [str(option) for option in store.get_options(NODE_COUNT)]
    index = options.index("--nodes")
    return options[:index] + options[index + 2:]


@pytest.mark.parametrize("launcher", ["mpich", "mpi"])
def test_hydra_starts_one_daemon_on_each_host(hydra_store, launcher):
    job = hydra_store.spawn_cli("run", *get_options_without_node_count(hydra_store), "--launcher",
                                launcher, "--", "sh", "-c", 'echo "$MAYFLY_MOUNTS"')
    assert len(job.stdout.readline().split(":")) == NODE_COUNT
    assert job.wait(timeout=60) == 0
    hydra_store.assert_nothing_left()


def test_job_under_hydra_outlives_a_host(hydra_store, tmp_path):
    script = f"""cd "$MAYFLY_ROOT" && mkdir out && echo before > out/before && echo started &&
        until [ -e {tmp_path}/proceed ]; do sleep 0.1; done && echo after > out/after"""
    job = hydra_store.spawn_cli("run", *hydra_store.get_options(NODE_COUNT), "--launcher", "mpich",
                                "--stage-out", "/out", tmp_path / "archive", "--report",
                                tmp_path / "report", "--", "sh", "-c", script)
    assert job.stdout.readline() == "started\n"
    node = hydra_store.get_node(2)
    pids = [node["pid"], node["supervisor_pid"]]
    for _ in ("mayfly-task", "hydra_pmi_proxy"):
        pids.append(int(Path(f"/proc/{pids[-1]}/stat").read_text().split()[3]))
    signal_processes(pids, signal.SIGSTOP)
    signal_processes(pids, signal.SIGKILL)
    wait_until(lambda: "mayfly-task" not in find_processes(hydra_store.directory).values())
    hydra_store.wait_until_protected(NODE_COUNT - 1)
    (tmp_path / "proceed").touch()
    assert job.wait(timeout=60) == 0
    assert [record["status"] for record in read_report(tmp_path / "report").values()] == ["ok"] * 2
    assert (tmp_path / "archive/after").read_text() == "after\n"
    hydra_store.assert_nothing_left(timeout_seconds=60)


def test_launcher_command_gets_the_node_count_and_the_daemons_words(store, tmp_path):
    launcher = write_program(tmp_path / "site launcher", CUSTOM_LAUNCHER)
    job = store.spawn_cli("run", *store.get_options(NODE_COUNT), "--launcher-command",
                          f"'{launcher}' {{nodes}}", "--", "sh", "-c", 'echo "$MAYFLY_MOUNTS"')
    assert len(job.stdout.readline().split(":")) == NODE_COUNT
    assert job.wait(timeout=60) == 0
    store.assert_nothing_left()


def test_launcher_command_with_a_node_count_needs_the_option(store):
    result = store.run_cli("up", "--launcher-command", "launch -n {nodes}", expected_code=2)
    assert "--launcher-command has {nodes}, so it needs --nodes" in result.stderr
