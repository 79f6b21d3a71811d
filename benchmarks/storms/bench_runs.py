"""Runs mayfly-bench on all hosts, and counts the requests that each node serves meanwhile."""

import json
import statistics
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from tools.fault_cluster.cluster import BUILD_DIRECTORY, EXECUTABLE

from .hosts import BENCH_PORT_OFFSET, Hosts
from .phase_profile import Phase
from .report import report_measurement
from .store import Store

REPORTED_KEYS = ("seconds", "survivor_seconds", "operations_per_second", "mib_per_second",
                 "bytes", "p50_us", "p99_us", "max_us")


def run_bench(hosts: Hosts, arguments: Sequence[str], uses_preload: bool,
              peer_timeout: str = "2m", phases: list[Phase] | None = None) -> list[int]:
    """Collective. Reports each phase. mayfly-bench fails on any error or wrong byte.

    Returns the indexes of the lost nodes on host 0, and otherwise an empty list. Host 0 appends to
    `phases`.
    """
    command = [*([EXECUTABLE, "exec", "--"] if uses_preload else []),
               str(BUILD_DIRECTORY / "bin/mayfly-bench"), *arguments, "--json",
               f"--peer-timeout={peer_timeout}", "--startup-timeout=2m", "--phase-timeout=3m"]
    if hosts.count > 1:
        host, port = hosts.coordinator
        command += [f"--coordinator={host}:{port + BENCH_PORT_OFFSET}",
                    f"--group={hosts.surviving_indexes.index(hosts.index)}",
                    f"--groups={len(hosts.surviving_indexes)}"]
    output = subprocess.check_output(command)
    if hosts.index != 0:
        return []
    report = json.loads(output)
    for phase in report["phases"]:
        report_measurement(hosts, phase["name"], **{key: phase[key] for key in REPORTED_KEYS})
        if phases is not None:
            phases.append(Phase(phase["name"], phase["start_time"], phase["seconds"],
                                phase["node_seconds"]))
    return list(report["lost_nodes"])


def get_worker_arguments(store: Store, processes_per_node: int) -> list[str]:
    return [*(str(store.get_mount(rank)) for rank in store.local_ranks),
            f"--processes={processes_per_node * len(store.local_ranks)}"]


def get_request_counts(store: Store) -> dict[int, int]:
    """Collective. Returns the count of each rank that answers on host 0, and otherwise none."""
    nodes = store.get_status()["nodes"] if store.hosts.index == 0 else []
    store.hosts.wait_for_all()
    return {node["rank"]: node["requests_served"] for node in nodes if "requests_served" in node}


@contextmanager
def report_request_balance(store: Store, name: str) -> Iterator[None]:
    """Collective."""
    before = get_request_counts(store)
    yield
    counts = {rank: count - before[rank] for rank, count in get_request_counts(store).items()}
    if any(counts.values()):
        mean = statistics.fmean(counts.values())
        busiest_rank = max(counts, key=counts.__getitem__)
        report_measurement(store.hosts, f"requests-{name}", mean=mean,
                           max_over_mean=counts[busiest_rank] / mean, busiest_rank=busiest_rank)
