"""Compares the SSD tier's rates, through the whole store, with those of fio on the same disk."""

import argparse
import json
import subprocess
from collections import defaultdict
from pathlib import Path
from tempfile import TemporaryDirectory

from .comparison.hardware import FIO_FILE_MIB, measure_disk
from .comparison.settings import Metrics
from .comparison.table import print_table

PROCESS_COUNT = 16
FILE_MIB = 512
DATA_MIB = PROCESS_COUNT * FILE_MIB
MEMORY_MIB = 2048  # Of all nodes together.


def measure_store(binary_directory: Path, scratch: Path, node_count: int) -> Metrics:
    """The rates are lower bounds: they count only the data that exceeds all of --memory."""
    output = subprocess.check_output(
        [binary_directory / "mayfly", "run", "--launcher=local", f"--nodes={node_count}",
         f"--memory={MEMORY_MIB // node_count}MiB", f"--disk={4 * DATA_MIB // node_count}MiB",
         f"--disk-dir={scratch}", f"--mount={scratch}/mount", f"--state-dir={scratch}/state", "--",
         binary_directory / "mayfly-bench", "operations", "--json", "--suites=large",
         f"--processes={PROCESS_COUNT}", f"--large-size={FILE_MIB}MiB"], timeout=600)
    seconds = {phase["name"]: phase["seconds"] for phase in json.loads(output)["phases"]}
    return {"disk write, MiB/s": (2 * DATA_MIB - MEMORY_MIB) / seconds["write-large"],
            "disk read, MiB/s": (DATA_MIB - MEMORY_MIB) / seconds["read-large"]}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.ssd_tier", description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--nodes", type=int, nargs="+", default=[2, 8])
    parser.add_argument("--bin-dir", type=Path, default=Path("build/release/bin"))
    parser.add_argument("--disk-dir", type=Path, default=Path("/var/tmp"))
    arguments = parser.parse_args()
    runs: dict[str, list[Metrics]] = defaultdict(list)
    for _ in range(arguments.repeats):
        with TemporaryDirectory(dir=arguments.disk_dir) as scratch:
            file_count = (2 * DATA_MIB - MEMORY_MIB) // FIO_FILE_MIB
            # The disk file interleaves all writers' data, so the store's reads are random there.
            runs["fio"].append(
                measure_disk(Path(scratch), file_count, ("write", "read", "randread")))
        for node_count in arguments.nodes:
            with TemporaryDirectory(dir=arguments.disk_dir) as scratch:
                runs[f"{node_count} nodes"].append(
                    measure_store(arguments.bin_dir.resolve(), Path(scratch), node_count))
    print_table("ssd-tier", runs)


if __name__ == "__main__":
    main()
