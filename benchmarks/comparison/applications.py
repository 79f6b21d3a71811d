"""The workload `applications`: the suites of `mayfly-bench applications`, and the libraries."""

import sys
from collections import defaultdict
from typing import Any

from .settings import Metrics, Settings

SUITES = ("reconstruction", "rdwr", "zipf", "hdf5", "tree", "libraries")
TREE_FILES_PER_PROJECTION = 32
# The other phases of the reconstruction count only in its total.
REPORTED_PHASES = ("read-slabs", "read-same-rows", "map-slabs", "map-slabs-rdwr", "read-slabs-zipf",
                   "read-hdf5-slabs", "write-tree", "walk-tree", "read-small-files")


def make_suite_command(settings: Settings) -> list[object]:
    seed_option = f"--seed={settings.seed}"
    if settings.workload == "libraries":
        return [sys.executable, "-m", "benchmarks.libraries", seed_option,
                f"--projections={(settings.projection_count + 1) // 2}",
                f"--processes-per-node={settings.processes_per_node}"]
    rank_count = settings.processes_per_node * settings.node_count
    tree_file_count = TREE_FILES_PER_PROJECTION * settings.projection_count
    return [settings.binary_directory / "mayfly-bench", "applications", "--json", seed_option,
            f"--suites={settings.workload}", f"--projections={settings.projection_count}",
            f"--processes={rank_count}", f"--tree-files={max(tree_file_count // rank_count, 1)}"]


def get_suite_metrics(suite: str, phases: list[dict[str, Any]]) -> Metrics:
    """Returns seconds: of the whole reconstruction, of the reported phases and of each library."""
    metrics: Metrics = defaultdict(float)
    for phase in phases:
        name = phase["name"]
        if suite == "libraries":
            metrics[name.partition(":")[0]] += phase["seconds"]
        if suite == "reconstruction" and not name.startswith("prepare-"):
            metrics[suite] += phase["seconds"]
        if name in REPORTED_PHASES:
            metrics[name] = phase["seconds"]
    return metrics
