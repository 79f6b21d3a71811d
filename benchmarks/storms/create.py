"""All processes create files in one directory, and write one shared checkpoint."""

import json
import math
import statistics
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass

from tools.fault_cluster.cluster import BUILD_DIRECTORY, EXECUTABLE

from .hosts import BENCH_PORT_OFFSET, Hosts
from .report import report_measurement
from .store import Store, StoreOptions, start_store

# With this many files for each pair of nodes, 1 - 1/e^3 = 95% of the pairs exchange file data.
FILES_PER_NODE_PAIR = 3
REPORTED_KEYS = ("seconds", "operations_per_second", "mib_per_second", "p99_us", "max_us")


@dataclass(frozen=True)
class CreateOptions:
    """The counts and the size are for each process."""

    suites: Sequence[str]
    processes_per_node: int
    empty_file_count: int
    record_count: int
    large_file_size: str
    uses_preload: bool


def run_suite(store: Store, options: CreateOptions, suite: str) -> None:
    """Collective. mayfly-bench fails on any error or wrong byte."""
    hosts = store.hosts
    small_file_count = math.ceil(
        FILES_PER_NODE_PAIR * store.node_count / options.processes_per_node)
    command = [
        *([EXECUTABLE, "exec", "--"] if options.uses_preload else []),
        str(BUILD_DIRECTORY / "bin/mayfly-bench"), "operations", "--json", f"--suites={suite}",
        *(str(store.get_mount(rank)) for rank in store.local_ranks),
        f"--processes={options.processes_per_node * len(store.local_ranks)}",
        f"--small-files={small_file_count}", f"--empty-files={options.empty_file_count}",
        f"--shared-records={options.record_count}", f"--large-size={options.large_file_size}",
        "--peer-timeout=2m", "--startup-timeout=2m", "--phase-timeout=3m"]
    if hosts.count > 1:
        host, port = hosts.coordinator
        command += [f"--coordinator={host}:{port + BENCH_PORT_OFFSET}", f"--group={hosts.index}",
                    f"--groups={hosts.count}"]
    output = subprocess.check_output(command)
    for phase in json.loads(output)["phases"] if hosts.index == 0 else []:
        report_measurement(hosts, phase["name"], **{key: phase[key] for key in REPORTED_KEYS})


def get_request_counts(store: Store) -> list[int]:
    """Collective. Returns the count of each node on host 0, and otherwise an empty list."""
    nodes = store.get_status()["nodes"] if store.hosts.index == 0 else []
    store.hosts.wait_for_all()
    return [node["requests_served"] for node in nodes]


def report_request_balance(hosts: Hosts, name: str, before: list[int], after: list[int]) -> None:
    counts = [end - begin for begin, end in zip(before, after)]
    if any(counts):
        mean = statistics.fmean(counts)
        report_measurement(hosts, f"requests-{name}", mean=mean, max_over_mean=max(counts) / mean)


def run_create_storm(hosts: Hosts, store_options: StoreOptions, options: CreateOptions) -> None:
    with start_store(hosts, store_options) as store:
        report_measurement(hosts, "bring-up", nodes=store.node_count,
                           ready_seconds=store.ready_seconds)
        snapshots = [get_request_counts(store)]
        for suite in options.suites:
            run_suite(store, options, suite)
            snapshots.append(get_request_counts(store))
            report_request_balance(hosts, suite, *snapshots[-2:])
        report_request_balance(hosts, "total", snapshots[0], snapshots[-1])
        store.check_eviction_count(0)
        store.tear_down()
