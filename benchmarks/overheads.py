"""Measures the daemons' processor time, and the latency of small operations beside bulk traffic.

Run it as the command of a local store:
    mayfly run --launcher local --nodes 8 --memory 4G -- python3 -m benchmarks.overheads
"""

import multiprocessing
import os
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from tools.fault_cluster.cluster import MIB

from .local_store import get_status, read_processor_seconds

IDLE_SECONDS = 5
BULK_FILE_MIB = 256
SMALL_FILE_COUNT = 2000
# Forked workers inherit these.
BULK_DATA = os.urandom(MIB)
SMALL_DATA = os.urandom(3901)
STOP_BULK_TRAFFIC = multiprocessing.Event()


def get_mounts() -> list[str]:
    return os.environ["MAYFLY_MOUNTS"].split(":")


def get_path(rank: int, name: str) -> str:
    mounts = get_mounts()
    return f"{mounts[rank % len(mounts)]}/{name}"


def write_file(path: str, data: bytes, repeat_count: int = 1) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    for _ in range(repeat_count):
        os.write(descriptor, data)
    os.close(descriptor)


def check_file(path: str, data: bytes, repeat_count: int = 1) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    buffer = bytearray(len(data))
    for index in range(repeat_count):
        if os.readv(descriptor, [buffer]) != len(data) or buffer != data:
            raise ValueError(f"{path} has wrong contents from offset {index * len(data)}")
    os.close(descriptor)


def write_bulk_file(rank: int) -> None:
    Path(get_path(rank, f"bulk-{rank}")).unlink(missing_ok=True)
    write_file(get_path(rank, f"bulk-{rank}"), BULK_DATA, BULK_FILE_MIB)


def read_bulk_file(rank: int) -> None:
    check_file(get_path(rank + 1, f"bulk-{rank}"), BULK_DATA, BULK_FILE_MIB)


def run_bulk_traffic(rank: int) -> float:
    """Returns its rate in MiB/s."""
    start_time, total_mib = time.monotonic(), 0
    while not STOP_BULK_TRAFFIC.is_set():
        write_bulk_file(rank)
        read_bulk_file(rank)
        total_mib += 2 * BULK_FILE_MIB
    return total_mib / (time.monotonic() - start_time)


def time_small_files(operation: Callable[[str, bytes], None], node_distance: int,
                     rank: int) -> list[float]:
    latencies = []
    for index in range(SMALL_FILE_COUNT):
        path = get_path(rank + node_distance, f"small-{rank}-{index}")
        start_time = time.perf_counter()
        operation(path, SMALL_DATA)
        latencies.append(time.perf_counter() - start_time)
    return latencies


def measure_processor_time(pool: ProcessPoolExecutor, ranks: range) -> None:
    pids = [node["pid"] for node in get_status()["nodes"]]
    for name, transfer in [("written", write_bulk_file), ("read", read_bulk_file)]:
        start_seconds = read_processor_seconds(pids)
        list(pool.map(transfer, ranks))
        gigabytes = len(ranks) * BULK_FILE_MIB * MIB / 1e9
        seconds = read_processor_seconds(pids) - start_seconds
        print(f"processor time of all daemons: {seconds / gigabytes:.2f} s for each GB {name}")
    start_seconds = read_processor_seconds(pids)
    time.sleep(IDLE_SECONDS)
    load = (read_processor_seconds(pids) - start_seconds) / IDLE_SECONDS / len(pids)
    print(f"idle daemon: {load:.2%} of a core")


def measure_latencies(pool: ProcessPoolExecutor, ranks: range) -> None:
    bulk_rates = pool.map(run_bulk_traffic, ranks)
    try:
        for node_distance, (name, operation) in enumerate(
                [("create, write, close", write_file), ("open, read, close", check_file)]):
            results = pool.map(partial(time_small_files, operation, node_distance), ranks)
            percentiles = statistics.quantiles((value for row in results for value in row), n=100)
            median, tail = percentiles[49], percentiles[98]
            print(f"{name} beside bulk traffic: median {median * 1e6:.0f} us, "
                  f"p99 {tail * 1e6:.0f} us, ratio {tail / median:.1f}")
    finally:
        STOP_BULK_TRAFFIC.set()
    print(f"bulk traffic meanwhile: {sum(bulk_rates):.0f} MiB/s")


def main() -> None:
    if "MAYFLY_MOUNTS" not in os.environ:
        raise SystemExit(__doc__)
    ranks = range(len(get_mounts()))
    with ProcessPoolExecutor(2 * len(ranks), multiprocessing.get_context("fork")) as pool:
        measure_processor_time(pool, ranks)
        measure_latencies(pool, ranks)


if __name__ == "__main__":
    main()
