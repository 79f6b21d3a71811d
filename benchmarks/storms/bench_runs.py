"""Runs mayfly-bench on all hosts, and counts the requests that each node serves meanwhile."""

import json
import statistics
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from tools.fault_cluster.cluster import BUILD_DIRECTORY, EXECUTABLE

from .hosts import BENCH_PORT_OFFSET, Hosts
from .report import report_measurement
from .store import Store

REPORTED_KEYS = ("seconds", "operations_per_second", "mib_per_second", "p99_us", "max_us")


def run_bench(hosts: Hosts, arguments: Sequence[str], uses_preload: bool) -> None:
    """Collective. Reports each phase. mayfly-bench fails on any error or wrong byte."""
    command = [*([EXECUTABLE, "exec", "--"] if uses_preload else []),
               str(BUILD_DIRECTORY / "bin/mayfly-bench"), *arguments, "--json",
               "--peer-timeout=2m", "--startup-timeout=2m", "--phase-timeout=3m"]
    if hosts.count > 1:
        host, port = hosts.coordinator
        command += [f"--coordinator={host}:{port + BENCH_PORT_OFFSET}", f"--group={hosts.index}",
                    f"--groups={hosts.count}"]
    output = subprocess.check_output(command)
    for phase in json.loads(output)["phases"] if hosts.index == 0 else []:
        report_measurement(hosts, phase["name"], **{key: phase[key] for key in REPORTED_KEYS})


def get_worker_arguments(store: Store, processes_per_node: int) -> list[str]:
    return [*(str(store.get_mount(rank)) for rank in store.local_ranks),
            f"--processes={processes_per_node * len(store.local_ranks)}"]


def get_request_counts(store: Store) -> list[int]:
    """Collective. Returns the count of each node on host 0, and otherwise an empty list."""
    nodes = store.get_status()["nodes"] if store.hosts.index == 0 else []
    store.hosts.wait_for_all()
    return [node["requests_served"] for node in nodes]


@contextmanager
def report_request_balance(store: Store, name: str) -> Iterator[None]:
    """Collective."""
    before = get_request_counts(store)
    yield
    counts = [end - begin for begin, end in zip(before, get_request_counts(store))]
    if any(counts):
        mean = statistics.fmean(counts)
        report_measurement(store.hosts, f"requests-{name}", mean=mean,
                           max_over_mean=max(counts) / mean)
