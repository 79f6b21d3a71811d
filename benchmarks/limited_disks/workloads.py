"""Loads that store several times the RAM of a `LimitedStore`."""

import shlex
import subprocess
from collections.abc import Callable
from functools import partial
from pathlib import Path

from benchmarks.comparison.settings import MEAN_PROJECTION_BYTES

from .store import BENCH, LimitedStore, Phase

# Two copies of the input, of intermediates of twice its size, and of results of half its size.
STORED_BYTES_PER_INPUT_BYTE = 7
# Each of the two checkpoints, as a fraction of the input.
CHECKPOINT_FRACTION = 0.125


def count_file_bytes(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def run_main_job(store: LimitedStore, stored_bytes: int, seed: int,
                 kills_node: bool = False) -> list[Phase]:
    hardware = store.hardware
    input_bytes = stored_bytes / (STORED_BYTES_PER_INPUT_BYTE + 4 * CHECKPOINT_FRACTION)
    projection_count = int(input_bytes / MEAN_PROJECTION_BYTES)
    rank_count = hardware.node_count * hardware.processes_per_node
    dataset = [f"--seed={seed}", f"--projections={projection_count}"]
    options = [f"--checkpoint-size={int(CHECKPOINT_FRACTION * input_bytes / rank_count)}",
               f"--slab-reads={projection_count}"]
    if kills_node:
        pid = store.cluster.get_status()["nodes"][-1]["pid"]
        options += ["--tolerate-node-loss", "--midpoint-phase=write-intermediates",
                    f"--midpoint-command={shlex.join(['kill', '-KILL', str(pid)])}"]
    archive = store.directory / "archive"
    subprocess.run([BENCH, "generate", archive, *dataset], check=True, stdout=subprocess.DEVNULL)
    phases = [
        store.run_staging("stage-in", archive / "raw", "/raw", count_file_bytes(archive / "raw")),
        *store.run_bench("run", *dataset, *options),
        store.run_staging("stage-out", "/results", archive / "results",
                          (projection_count + 1) // 2 * MEAN_PROJECTION_BYTES)]
    subprocess.run([BENCH, "check", archive, *dataset], check=True, stdout=subprocess.DEVNULL)
    return phases


def run_application(store: LimitedStore, stored_bytes: int, seed: int, suite: str,
                    stored_bytes_per_input_byte: float = 2) -> list[Phase]:
    projection_count = int(stored_bytes / stored_bytes_per_input_byte / MEAN_PROJECTION_BYTES)
    store.start_counting_requests()
    return store.run_bench("applications", f"--suites={suite}", f"--seed={seed}",
                           f"--projections={projection_count}")


def run_large_files(store: LimitedStore, stored_bytes: int, seed: int) -> list[Phase]:
    rank_count = store.hardware.node_count * store.hardware.processes_per_node
    return store.run_bench("operations", "--suites=large", f"--seed={seed}",
                           f"--large-size={stored_bytes // 2 // rank_count}")


WORKLOADS: dict[str, Callable[[LimitedStore, int, int], list[Phase]]] = {
    "main-job": run_main_job,
    "main-job-killed": partial(run_main_job, kills_node=True),
    # Its slices have a quarter of the input's size.
    "reconstruction": partial(run_application, suite="reconstruction",
                              stored_bytes_per_input_byte=6.5),
    "pipeline": partial(run_application, suite="pipeline", stored_bytes_per_input_byte=8),
    "slabs": partial(run_application, suite="slabs"),
    "zipf": partial(run_application, suite="zipf"),
    "large": run_large_files,
}
