"""Small runs of the benchmarks for many files, many peers and one node. They check no times."""

import json
import os
import re
import subprocess
import sys

import pytest

from benchmarks.node_limit.store import Build, start_store
from benchmarks.node_limit.workloads import WORKLOADS, FileSet, Load
from support.system import BIN_DIRECTORY
from tools.fault_cluster.cluster import REPOSITORY_ROOT

SHARDS_PER_NODE = 64


def run_benchmark(name, *arguments):
    command = [sys.executable, "-m", f"benchmarks.{name}", *arguments]
    return json.loads(subprocess.check_output(command, cwd=REPOSITORY_ROOT, timeout=400))


def get_max_user_removals_per_file(phase, file_count, node_count):
    """Each node leaves the lists of users once a second, and after 1,024 closes.

    Such a batch sends at most one request to each shard, and to none without a closed file.
    """
    seconds = phase["wall_us"] * file_count / 1e6
    batch_count = node_count * (seconds + 1) + file_count / 1024
    return min(batch_count * SHARDS_PER_NODE * node_count / file_count, 1)


def test_small_file_costs_bounded_memory_and_requests(tmp_path):
    file_count, node_count = 20000, 3
    report = run_benchmark("small_files", f"--files={file_count}", f"--nodes={node_count}",
                           "--memory=512MiB", "--processes=4", f"--archive-parent={tmp_path}")
    assert report["metadata_per_copy"]["stored_bytes"] <= 400
    assert -report["remove"]["stored_bytes"] > 0.95 * report["stage-in"]["stored_bytes"]
    # A reader looks the name up, registers as a user, and reads, unless its node is the backup.
    max_read_count = 2.75 + get_max_user_removals_per_file(report["read"], file_count, node_count)
    # The kernel looks a name up before it removes it.
    for phase, max_request_count in {"stage-in": 1.1, "list": 0.2, "read": max_read_count,
                                     "remove": 2.2}.items():
        assert report[phase]["requests"] <= max_request_count, phase


def test_daemon_that_talks_to_all_peers_stays_within_its_limits():
    node_count = 16
    report = run_benchmark("many_peers", f"--nodes={node_count}", "--memory=64MiB")
    assert report["stored_mib"] >= 8
    assert report["highest_peak_resident_mib"] <= 64
    added_count = report["after_calling_all"]["descriptors"] - report["idle"]["descriptors"]
    assert node_count <= added_count <= 12 * node_count


def test_node_limit_reports_each_workload():
    output = subprocess.check_output(
        [sys.executable, "-m", "benchmarks.node_limit", f"--bin-dir={BIN_DIRECTORY}", "--repeats=1",
         "--processes=2", "--file-mib=8", "--call-kib=128", "--creates=20", "--busy-workers=1",
         "--workloads", *WORKLOADS], cwd=REPOSITORY_ROOT, text=True, timeout=400)
    values = {name: float(value) for name, value in re.findall(r"\| (.+) \| ([\d.]+) \(", output)}
    for label in ["write, fresh", "write, reused", "shared write, reused", "read"]:
        assert values[f"{label}, 128 KiB: daemon CPU s/GB"] > 0
    assert {"create-empty, k/s", "cores of the busy workers"} <= values.keys()


def test_node_limit_fails_on_a_wrong_byte():
    load = Load(process_count=2, call_sizes=[], max_file_bytes=2**20, creates_per_process=0,
                uses_preload=True)
    with start_store(Build(BIN_DIRECTORY, None), 2, 2**28) as store:
        mounts = store.get_node_values("mount")
        files = FileSet(store, load, 2**17)
        files.transfer("write", mounts)
        files.transfer("read", mounts)
        with open(f"{mounts[0]}/1", "r+b") as file:
            file.seek(2**19 + 4)
            file.write(b"\xff")
        with pytest.raises(subprocess.CalledProcessError):
            files.transfer("read", mounts)


@pytest.mark.skipif(os.geteuid() != 0, reason="loop devices and cgroups need root")
def test_limited_disks_counts_the_traffic_of_each_phase(tmp_path):
    output = subprocess.check_output(
        [sys.executable, "-m", "benchmarks.limited_disks", "--nodes=2", "--processes-per-node=2",
         "--memory-mib=64", "--data-factor=3", "--disks", "1", "1", f"--scratch-dir={tmp_path}"],
        cwd=REPOSITORY_ROOT, text=True, timeout=400)
    rows = {cells[1]: cells for line in output.splitlines()
            if len(cells := re.split(r" ?\| ?", line)) > 1}
    assert {"stage-in", "read-slabs", "stage-out", "all but staging"} <= rows.keys()
    column = rows["main-job"].index("written for each")
    assert 1 < float(rows["write-intermediates"][column]) < 3
