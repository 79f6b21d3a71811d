"""Runs mayfly-bench alternately on Mayfly, GlusterFS, MooseFS and tmpfs. Needs root."""

import argparse
import shutil
import subprocess
import sys
import time
from collections import defaultdict
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Iterator

from .applications import SUITES
from .hardware import measure_disk, measure_tcp
from .measurement import CACHED_MODE_VARIABLE, MAYFLY_SYSTEMS, measure_system
from .peers import PEERS
from .settings import RANKS_PER_NODE, Metrics, Settings
from .table import print_table

SYSTEMS = (*MAYFLY_SYSTEMS, *PEERS)
WORKLOADS = ("hardware", "first-write", "operations", "main-job", "main-job-3x", "applications")
NOT_APPLICABLE = {("first-write", "mayfly-killed"), ("operations", "mayfly-killed"),
                  ("main-job-3x", "tmpfs"), ("applications", "mayfly-killed")}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.comparison", description=__doc__)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--nodes", type=int, default=8, help="an even number of servers")
    parser.add_argument("--projections", type=int, default=1024)
    parser.add_argument("--seed", type=int, default=int(time.time()), help="of the first repeat")
    parser.add_argument("--bin-dir", type=Path, default=Path("build/release/bin"))
    parser.add_argument("--disk-dir", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--archive-dir", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--other-mayfly", type=lambda path: Path(path).resolve(), metavar="PATH",
                        help="another build's executable, measured as the system mayfly-other")
    parser.add_argument("--processes-per-node", type=int, default=RANKS_PER_NODE)
    parser.add_argument("--round-trip-ms", type=float, default=0, help="added to the network")
    parser.add_argument("--cached-mode", action="store_true",
                        help="Mayfly's mode for older kernels; needs --bin-dir build/hooks/bin")
    arguments = parser.parse_args()
    executables = [arguments.bin_dir / "mayfly"]
    if arguments.other_mayfly:
        arguments.systems = ["mayfly-other", *arguments.systems]
        executables.append(arguments.other_mayfly)
    for path in executables:
        if arguments.cached_mode and CACHED_MODE_VARIABLE.encode() not in path.read_bytes():
            parser.error(f"--cached-mode needs a build with MAYFLY_TEST_HOOKS, unlike {path}")
    return arguments


def run_archive_command(name: str, settings: Settings) -> None:
    subprocess.run([settings.binary_directory / "mayfly-bench", name, settings.archive_directory,
                    *settings.get_dataset_options()], capture_output=True, check=True)


def measure_applications(settings: Settings) -> Metrics:
    """Each suite gets a new store."""
    metrics: Metrics = {}
    for suite in SUITES:
        with TemporaryDirectory(dir=settings.scratch_directory) as scratch:
            metrics |= measure_system(replace(settings, workload=suite,
                                              scratch_directory=Path(scratch)))
    return metrics


def measure_checked(settings: Settings) -> Metrics:
    if settings.workload == "applications":
        return measure_applications(settings)
    if not settings.uses_archive:
        return measure_system(settings)
    shutil.rmtree(settings.archive_directory / "results", ignore_errors=True)
    if not (settings.archive_directory / "raw").exists():
        run_archive_command("generate", settings)
    metrics = measure_system(settings)
    run_archive_command("check", settings)
    return metrics


def run_round(arguments: argparse.Namespace, workload: str,
              seed: int) -> Iterator[tuple[str, Metrics]]:
    """Yields the metrics of each system; those of a failed run are empty."""
    if workload == "hardware":
        with TemporaryDirectory(dir=arguments.disk_dir) as scratch:
            disk = measure_disk(Path(scratch), arguments.nodes)
        yield "raw", {**measure_tcp(RANKS_PER_NODE * arguments.nodes), **disk}
        return
    with TemporaryDirectory(dir=arguments.archive_dir) as archive:
        for system in arguments.systems:
            if (workload, system) in NOT_APPLICABLE:
                continue
            with TemporaryDirectory(dir=arguments.disk_dir) as scratch:
                settings = Settings(system, workload, arguments.nodes, arguments.projections, seed,
                                    arguments.bin_dir.resolve(), Path(scratch).resolve(),
                                    Path(archive).resolve(), arguments.other_mayfly,
                                    arguments.processes_per_node, arguments.round_trip_ms,
                                    arguments.cached_mode)
                try:
                    yield system, measure_checked(settings)
                except subprocess.CalledProcessError as error:
                    print(f"{workload} failed on {system} with seed {seed}:\n"
                          f"{error.stderr.decode(errors='replace')}", file=sys.stderr)
                    yield system, {}


def main() -> int:
    arguments = parse_arguments()
    has_failed = False
    for workload in arguments.workloads:
        runs: dict[str, list[Metrics]] = defaultdict(list)
        for repeat in range(arguments.repeats):
            for system, metrics in run_round(arguments, workload, arguments.seed + repeat):
                runs[system].append(metrics)
                has_failed |= not metrics
        print_table(f"{workload}, s" if workload == "applications" else workload, runs)
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
