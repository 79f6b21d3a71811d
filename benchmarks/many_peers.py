"""Measures the peak memory and the descriptors of a daemon that all other nodes talk to at once.

Every node writes and reads one file and creates others in one directory, before and after the
shared file's primary is filled. That node then writes and reads files on all nodes, and lists the
directory with 1 and with 64 processes.
"""

import argparse
import errno
import itertools
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from tools.fault_cluster.cluster import MIB
from tools.promise_checker.status_samples import read_resident_bytes

from .local_store import count_requests, get_status, run_job

# The transport has separate connections for transfers of these two sizes.
CONTENTS = bytes(range(256)) * 1024
TRANSFER_SIZES = (256, len(CONTENTS))
LISTING_COUNT = 64
FILES_PER_PEER = 4
ENTRIES_PER_PEER = 16
CHUNK_BYTES = 4 * MIB
FREE_BYTES = 3 * MIB


def write_and_read(path: str) -> None:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    with open(descriptor, "r+b", buffering=0):
        for size in TRANSFER_SIZES:
            os.pwrite(descriptor, CONTENTS[:size], 0)
            if os.pread(descriptor, size, 0) != CONTENTS[:size]:
                raise RuntimeError(f"the first {size} bytes of {path} differ from those written")


def run_peer(rank: int, mount: str) -> None:
    write_and_read(f"{mount}/shared")
    for index in range(ENTRIES_PER_PEER):
        Path(f"{mount}/directory/{rank * ENTRIES_PER_PEER + index}").write_bytes(b"")


def run_peers(mounts: list[str]) -> None:
    with ThreadPoolExecutor(len(mounts)) as pool:
        list(pool.map(run_peer, range(len(mounts)), mounts))


def fill_primary(path: str, node_count: int) -> None:
    """Leaves `FREE_BYTES` on the primary of `path`, which has every `node_count`th chunk."""
    written_offsets = []
    with open(path, "r+b", buffering=0) as file:
        try:
            for chunk_offset in itertools.count(0, node_count * CHUNK_BYTES):
                for offset in range(chunk_offset, chunk_offset + CHUNK_BYTES, len(CONTENTS)):
                    os.pwrite(file.fileno(), CONTENTS, offset)
                    written_offsets.append(offset)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
        file.truncate(written_offsets[-FREE_BYTES // len(CONTENTS)])


def use_temporary_file(path: str) -> None:
    write_and_read(path)
    os.unlink(path)


def use_all_nodes(mount: str, node_count: int) -> None:
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(use_temporary_file,
                      [f"{mount}/{index}" for index in range(FILES_PER_PEER * node_count)]))


def count_listing_requests(mount: str, entry_count: int, process_count: int) -> int:
    def list_names(directory: str) -> None:
        names = subprocess.check_output(["ls", "-U", directory]).split()
        if sorted(map(int, names)) != list(range(entry_count)):
            raise RuntimeError(f"a listing has {len(names)} names, not those below {entry_count}")

    previous_count = count_requests()
    with ThreadPoolExecutor(process_count) as pool:
        list(pool.map(list_names, [f"{mount}/directory"] * process_count))
    return count_requests() - previous_count


def measure_process(pid: int) -> dict[str, float]:
    return {"peak_resident_mib": round(read_resident_bytes(pid, "VmHWM") / MIB, 1),
            "descriptors": len(os.listdir(f"/proc/{pid}/fd"))}


def measure_store() -> dict[str, Any]:
    nodes = get_status()["nodes"]
    mounts = [node["mount"] for node in nodes]
    idle = [measure_process(node["pid"]) for node in nodes]
    os.mkdir(f"{mounts[0]}/directory")
    run_peers(mounts)
    hot_node = max(get_status()["nodes"], key=lambda node: int(node["requests_served"]))
    fill_primary(f"{hot_node['mount']}/shared", len(nodes))
    run_peers(mounts)
    after_serving = measure_process(hot_node["pid"])
    use_all_nodes(hot_node["mount"], len(nodes))
    entry_count = ENTRIES_PER_PEER * len(nodes)
    listing_requests = {count: count_listing_requests(hot_node["mount"], entry_count, count)
                        for count in (1, LISTING_COUNT)}
    return {"idle": idle[hot_node["rank"]], "after_serving_all": after_serving,
            "after_calling_all": measure_process(hot_node["pid"]),
            "stored_mib": get_status()["nodes"][hot_node["rank"]]["memory_used_bytes"] // MIB,
            "highest_peak_resident_mib": max(measure_process(node["pid"])["peak_resident_mib"]
                                             for node in nodes),
            "requests_by_listing_count": listing_requests,
            "evictions": get_status()["evictions"]}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.many_peers", description=__doc__)
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--memory", default="64MiB", help="of each node")
    parser.add_argument("--is-job", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.is_job:
        print(json.dumps(measure_store()))
    else:
        run_job(arguments.nodes, arguments.memory, ["env", "--unset=LD_PRELOAD", sys.executable,
                                                    "-m", "benchmarks.many_peers", "--is-job"])


if __name__ == "__main__":
    main()
