"""Small runs of the benchmarks for many files and many peers. They check counts, not times."""

import json
import subprocess
import sys

from tools.fault_cluster.cluster import REPOSITORY_ROOT


def run_benchmark(name, *arguments):
    command = [sys.executable, "-m", f"benchmarks.{name}", *arguments]
    return json.loads(subprocess.check_output(command, cwd=REPOSITORY_ROOT, timeout=400))


def test_small_file_costs_bounded_memory_and_requests(tmp_path):
    report = run_benchmark("small_files", "--files=20000", "--nodes=3", "--memory=512MiB",
                           "--processes=4", f"--archive-parent={tmp_path}")
    assert report["metadata_per_copy"]["stored_bytes"] <= 400
    assert -report["remove"]["stored_bytes"] > 0.95 * report["stage-in"]["stored_bytes"]
    for phase, max_request_count in {"stage-in": 1.1, "list": 0.2, "read": 2.1,
                                     "remove": 1.2}.items():
        assert report[phase]["requests"] <= max_request_count, phase


def test_daemon_that_talks_to_all_peers_stays_within_its_limits():
    node_count = 16
    report = run_benchmark("many_peers", f"--nodes={node_count}", "--memory=64MiB")
    assert report["stored_mib"] >= 8
    assert report["highest_peak_resident_mib"] <= 64
    added_count = report["after_calling_all"]["descriptors"] - report["idle"]["descriptors"]
    assert node_count <= added_count <= 12 * node_count
