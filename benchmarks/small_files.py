"""Stages in, lists, reads and removes many small files, and reports the cost of each file.

Each file count gets a new archive and a new local store. Every name and every byte is checked.
"""

import argparse
import json
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tools.fault_cluster.cluster import EXECUTABLE

from .local_store import count_requests, get_status, run_job

FILE_SIZE = 100
FILES_PER_DIRECTORY = 2000
FILE_NAMES = [f"projection_{index:05}.tif" for index in range(FILES_PER_DIRECTORY)]


def make_contents(directory: str, name: str) -> bytes:
    return f"{os.path.basename(directory)}/{name}".encode().ljust(FILE_SIZE, b".")


def write_directory(directory: str) -> None:
    os.mkdir(directory)
    for name in FILE_NAMES:
        with open(f"{directory}/{name}", "xb", buffering=0) as file:
            file.write(make_contents(directory, name))


def list_directory(directory: str) -> None:
    if sorted(os.listdir(directory)) != FILE_NAMES:
        raise RuntimeError(f"the listing of {directory} differs from the archive's")


def read_directory(directory: str) -> None:
    for name in FILE_NAMES:
        with open(f"{directory}/{name}", "rb", buffering=0) as file:
            if file.read(FILE_SIZE + 1) != make_contents(directory, name):
                raise RuntimeError(f"the contents of {directory}/{name} differ from the archive's")


def remove_directory(directory: str) -> None:
    for name in FILE_NAMES:
        os.unlink(f"{directory}/{name}")
    os.rmdir(directory)


def visit_directories(visit: Callable[[str], None], roots: list[str], file_count: int,
                      process_count: int) -> None:
    """Calls `visit` for each directory of the data set, through each of `roots` in turn."""
    directories = [f"{roots[index % len(roots)]}/scan_{index:05}"
                   for index in range(file_count // FILES_PER_DIRECTORY)]
    with multiprocessing.Pool(process_count) as pool:
        pool.map(visit, directories, chunksize=1)


def read_totals() -> dict[str, float]:
    """Returns the time, and the sums of the daemons' counters."""
    nodes = get_status()["nodes"]
    stats = [Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")")[-1].split()
             for node in nodes]
    tick_count = sum(int(fields[11]) + int(fields[12]) for fields in stats)
    return {
        "wall_us": time.monotonic() * 1e6,
        "daemon_cpu_us": tick_count * 1e6 / os.sysconf("SC_CLK_TCK"),
        "requests": count_requests(),
        "stored_bytes": sum(node["memory_used_bytes"] for node in nodes),
        "resident_bytes": sum(int(fields[21]) for fields in stats) * os.sysconf("SC_PAGE_SIZE"),
    }


def measure_phases(archive: str, file_count: int, process_count: int) -> dict[str, Any]:
    """Runs inside `mayfly run`. Returns the increase of each total for each file and phase."""
    roots = [f"{mount}/raw" for mount in os.environ["MAYFLY_MOUNTS"].split(":")]

    def visit_store(visit: Callable[[str], None]) -> None:
        roots.append(roots.pop(0))  # No node finds the previous phase's files in its cache.
        visit_directories(visit, roots, file_count, process_count)

    phases: dict[str, Callable[[], object]] = {
        "stage-in": lambda: subprocess.check_output([EXECUTABLE, "stage-in", archive, "/raw"]),
        "list": lambda: visit_store(list_directory),
        "read": lambda: visit_store(read_directory),
        "remove": lambda: visit_store(remove_directory),
    }
    report: dict[str, Any] = {"files": file_count}
    for name, run_phase in phases.items():
        before = read_totals()
        run_phase()
        report[name] = {key: round((value - before[key]) / file_count, 2)
                        for key, value in read_totals().items()}
    report["metadata_per_copy"] = {key: round(report["stage-in"][key] / 2 - FILE_SIZE)
                                   for key in ("stored_bytes", "resident_bytes")}
    report["evictions"] = get_status()["evictions"]
    return report


def parse_file_count(text: str) -> int:
    if not text.isdigit() or int(text) == 0 or int(text) % FILES_PER_DIRECTORY != 0:
        raise argparse.ArgumentTypeError(
            f"{text!r} is not a positive multiple of {FILES_PER_DIRECTORY}")
    return int(text)


def run_store(arguments: argparse.Namespace, file_count: int) -> None:
    with tempfile.TemporaryDirectory(dir=arguments.archive_parent) as archive:
        visit_directories(write_directory, [archive], file_count, arguments.processes)
        run_job(arguments.nodes, arguments.memory, [
            sys.executable, "-m", "benchmarks.small_files", f"--files={file_count}",
            f"--processes={arguments.processes}", f"--measure-archive={archive}"])
        visit_directories(remove_directory, [archive], file_count, arguments.processes)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.small_files", description=__doc__)
    parser.add_argument("--files", nargs="+", type=parse_file_count, default=[800_000, 8_000_000])
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--memory", default="2GiB", help="of each node")
    parser.add_argument("--processes", type=int, default=64)
    parser.add_argument("--archive-parent", default="/dev/shm",
                        help="needs about 5 KB and one inode for each file")
    parser.add_argument("--measure-archive", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    for file_count in arguments.files:
        if arguments.measure_archive:
            print(json.dumps(
                measure_phases(arguments.measure_archive, file_count, arguments.processes)))
        else:
            run_store(arguments, file_count)


if __name__ == "__main__":
    main()
