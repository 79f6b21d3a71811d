"""All processes create files in one directory, and write one shared checkpoint."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from .bench_runs import get_worker_arguments, report_request_balance, run_bench
from .hosts import Hosts
from .report import report_measurement
from .store import Store, StoreOptions, start_store

# With this many files for each pair of nodes, 1 - 1/e^3 = 95% of the pairs exchange file data.
FILES_PER_NODE_PAIR = 3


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
    """Collective."""
    small_file_count = math.ceil(
        FILES_PER_NODE_PAIR * store.node_count / options.processes_per_node)
    run_bench(store.hosts, [
        "operations", f"--suites={suite}", *get_worker_arguments(store, options.processes_per_node),
        f"--small-files={small_file_count}", f"--empty-files={options.empty_file_count}",
        f"--shared-records={options.record_count}", f"--large-size={options.large_file_size}"],
        options.uses_preload)


def run_create_storm(hosts: Hosts, store_options: StoreOptions, options: CreateOptions) -> None:
    with start_store(hosts, store_options) as store:
        report_measurement(hosts, "bring-up", nodes=store.node_count,
                           ready_seconds=store.ready_seconds)
        with report_request_balance(store, "total"):
            for suite in options.suites:
                with report_request_balance(store, suite):
                    run_suite(store, options, suite)
        store.check_eviction_count(0)
        store.tear_down()
