"""Runs a scaled-down main job under `mayfly run`."""

import os
import subprocess

from .bench import TIMEOUT_SECONDS, parse_report, run_bench
from .system import BIN_DIRECTORY

NODE_COUNT = 8
MEMORY_BYTES_PER_NODE = 64 * 2**20
DATASET = ["--projections", "128"]
STORED_PHASES = [
    "write-inputs",
    "write-intermediates",
    "write-checkpoints",
    "write-shared-checkpoint",
    "write-results",
]


def run_main_job(store, archive, store_options=(), worker_prefix=(), bench_options=(), prefix=()):
    """Runs the job, checks its output and its teardown, and returns the benchmark's report."""
    input_report = parse_report(run_bench("generate", archive, "--json", *DATASET))
    store.environment.setdefault("PATH", f"{BIN_DIRECTORY}:{os.environ['PATH']}")
    result = store.run_job(
        NODE_COUNT,
        *("--memory", f"{MEMORY_BYTES_PER_NODE}B", *store_options),
        *("--stage-in", archive / "raw", "/raw"),
        *("--stage-out", "/", archive / "output"),
        *("--", *worker_prefix, "mayfly-bench", "run", "--json", *DATASET),
        *("--slab-reads=256", "--checkpoint-size=4MB", *bench_options),
        command_prefix=prefix,
        timeout=TIMEOUT_SECONDS,
    )
    store.assert_nothing_left()

    subprocess.run(["diff", "--recursive", archive / "raw", archive / "output/raw"], check=True)
    parse_report(run_bench("check", archive / "output", "--json", *DATASET))
    assert sorted(os.listdir(archive / "output")) == ["checkpoints", "raw", "results"]

    report = parse_report(result)
    assert report["nodes"] == NODE_COUNT
    phase_bytes = {row["name"]: row["bytes"] for row in input_report["phases"] + report["phases"]}
    stored_bytes = sum(phase_bytes[name] for name in STORED_PHASES)
    assert stored_bytes >= 3 * NODE_COUNT * MEMORY_BYTES_PER_NODE
    return report
