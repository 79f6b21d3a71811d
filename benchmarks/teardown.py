"""Measures how long a full node takes to exit, and projects it to a real one. It needs root.

Slurm drains a node whose step still exists UnkillableStepTimeout after SIGKILL.
"""

import argparse
import ctypes
import os
import re
import resource
import subprocess
import time
from collections import defaultdict
from pathlib import Path

from tools.fault_cluster.cluster import MIB, Cluster, ClusterOptions

from .comparison.settings import Metrics
from .comparison.table import print_table
from .faults import start_cluster

GIB = 1 << 30
NODE_COUNT = 2  # Each node holds a copy of all data.
WRITER_COUNT = 8
FILL_FRACTION = 0.95
REAL_MEMORY_GIB = 176
REAL_DISK_GIB = 2e12 / GIB
PR_SET_THP_DISABLE = 41


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")


def get_children_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def fill_store(cluster: Cluster) -> None:
    space = os.statvfs(cluster.nodes[0].mount)
    file_mib = int(FILL_FRACTION * space.f_bavail * space.f_frsize / WRITER_COUNT / MIB)
    writers = [subprocess.Popen(["dd", "if=/dev/zero", "bs=1M", f"count={file_mib}", "status=none",
                                 f"of={cluster.nodes[index % NODE_COUNT].mount}/{index}"])
               for index in range(WRITER_COUNT)]
    if any([writer.wait() for writer in writers]):
        raise RuntimeError(f"cannot write {WRITER_COUNT} files of {file_mib} MiB")


def measure_teardown(memory_mib: int, disk_mib: int, has_huge_pages: bool) -> Metrics:
    """Ends rank 0, whose supervisor kills the data process and waits for it."""
    ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, int(not has_huge_pages), 0, 0, 0)
    with start_cluster(ClusterOptions(NODE_COUNT, memory_mib * MIB, disk_mib * MIB)) as cluster:
        fill_store(cluster)
        node, status = cluster.nodes[0], cluster.get_status()["nodes"][0]
        mappings = Path(f"/proc/{status['pid']}/smaps_rollup").read_text()
        huge_gib = int(re.findall(r"AnonHugePages:\s*(\d+)", mappings)[0]) / MIB
        resident_gib = node.get_memory_bytes("VmRSS") / GIB
        earlier_cpu_seconds = get_children_cpu_seconds() + sum(
            map(read_cpu_seconds, [status["pid"], node.supervisor.pid]))
        start_time = time.monotonic()
        node.supervisor.terminate()
        os.waitid(os.P_PID, node.supervisor.pid, os.WEXITED | os.WNOWAIT)
        wall_seconds = time.monotonic() - start_time
        node.supervisor.wait()
        cpu_seconds = get_children_cpu_seconds() - earlier_cpu_seconds
    disk_gib = status["disk_used_bytes"] / GIB
    scale = REAL_DISK_GIB / disk_gib if disk_mib else REAL_MEMORY_GIB / resident_gib
    return {"resident, GiB": resident_gib, "in huge pages, GiB": huge_gib, "on disk, GiB": disk_gib,
            "wall time, s": wall_seconds, "processor time, s": cpu_seconds,
            "wall time scaled to 176 GiB or 2 TB, s": wall_seconds * scale}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.teardown", description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--memory-mib", type=int, default=13 * 1024, help="of each of 2 nodes")
    parser.add_argument("--disk-mib", type=int, default=6 * 1024, help="of each of 2 nodes")
    arguments = parser.parse_args()
    cases = {"memory, huge pages": (arguments.memory_mib, 0, True),
             "memory, small pages": (arguments.memory_mib, 0, False),
             "disk": (128, arguments.disk_mib, True)}
    runs: dict[str, list[Metrics]] = defaultdict(list)
    for _ in range(arguments.repeats):
        for name, case in cases.items():
            runs[name].append(measure_teardown(*case))
    print_table("teardown", runs)


if __name__ == "__main__":
    main()
