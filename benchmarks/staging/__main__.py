"""Measures staging against a slow archive, and against cp on GlusterFS and MooseFS (as root)."""

import argparse
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.comparison.settings import Metrics, Settings
from benchmarks.comparison.table import print_table

from .copy_rates import measure_capped, measure_uncapped
from .whole_run import MODES, measure_whole_run

WORKLOADS = {
    "whole-run": (measure_whole_run, MODES),
    "capped": (measure_capped, ("mayfly",)),
    "uncapped": (measure_uncapped, ("mayfly", "glusterfs", "moosefs")),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.staging", description=__doc__)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    parser.add_argument("--systems", nargs="+", help="the columns to measure (default: all)")
    parser.add_argument("--projections", type=int, default=512, help="a multiple of 4 x NODES")
    parser.add_argument("--nodes", type=int, default=8, help="an even number")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--archive-dir", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--bin-dir", type=Path, default=Path("build/release/bin"))
    return parser.parse_args()


def run_workload(arguments: argparse.Namespace, workload: str, archive: Path) -> None:
    measure, systems = WORKLOADS[workload]
    runs: dict[str, list[Metrics]] = defaultdict(list)
    for system in list(systems) * arguments.repeats:
        if arguments.systems and system not in arguments.systems:
            continue
        with TemporaryDirectory() as scratch:
            runs[system].append(measure(Settings(
                system, workload, arguments.nodes, arguments.projections, int(time.time()),
                arguments.bin_dir.resolve(), Path(scratch), archive)))
    print_table(workload, runs)


def main() -> None:
    arguments = parse_arguments()
    with TemporaryDirectory(dir=arguments.archive_dir) as directory:
        archive = Path(directory).resolve() / "archive"
        archive.mkdir()
        try:
            for workload in arguments.workloads:
                run_workload(arguments, workload, archive)
        except subprocess.CalledProcessError as error:
            sys.exit(f"{error}\n{(error.stdout + error.stderr).decode(errors='replace')}")


if __name__ == "__main__":
    main()
