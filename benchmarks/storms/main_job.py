"""The whole main job, with its staging, on machines that share no file system.

A second store with a daemon on each machine is their archive.
"""

import dataclasses
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from .bench_runs import get_worker_arguments, report_request_balance, run_bench
from .host_sampler import sample_host
from .hosts import ARCHIVE_PORT_OFFSET, Hosts
from .phase_profile import Phase, report_profiles
from .report import report_measurement
from .store import Store, StoreOptions, StormFailure, check_eviction_count, start_store

ARCHIVE_PROCESSES_PER_HOST = 4
# The workers of a silent machine repeat their phase elsewhere after this time.
FAULT_PEER_TIMEOUT = "15s"


@dataclass(frozen=True)
class MainJobOptions:
    processes_per_node: int
    projections_per_node: int
    projection_size: str
    slab_read_count: int  # Of each process.
    checkpoint_size: str  # Of each process.
    uses_preload: bool
    fault_command: str | None  # Host 0 runs it halfway through writing the intermediates.
    lost_node_count: int  # That the command causes.


@contextmanager
def open_archive(hosts: Hosts, store_options: StoreOptions) -> Iterator[Path]:
    """Collective. Yields an empty directory that has the same path and contents on all hosts."""
    with tempfile.TemporaryDirectory(prefix="mayfly-archive-") as directory:
        if hosts.count == 1:
            yield Path(directory)
            return
        # Hosts on one machine share host 0's mount.
        path = Path(hosts.all_gather(directory)[0]) / "mnt"
        mount = Path(directory) / "mnt" if path.parent.exists() else path
        hosts.wait_for_all()
        options = dataclasses.replace(store_options, node_count=hosts.count,
                                      arguments=[*store_options.arguments, f"--mount={mount}"],
                                      rendezvous_port_offset=ARCHIVE_PORT_OFFSET)
        with start_store(hosts, options) as archive:
            yield path
            report_measurement(hosts, "archive", evictions=archive.get_eviction_count())
            archive.tear_down()


def run_staging_command(store: Store, name: str, source: str, destination: str,
                        phases: list[Phase]) -> None:
    """Collective. Appends to `phases`."""
    with report_request_balance(store, name):
        start_time = time.time()
        if store.hosts.index == 0:
            store.run_command(name, source, destination)
        phases.append(Phase(name, start_time, time.time() - start_time))
        report_measurement(store.hosts, name, seconds=phases[-1].seconds)


def run_workers(store: Store, dataset: list[str], options: MainJobOptions,
                phases: list[Phase]) -> None:
    """Collective. Appends to `phases`. The run then continues without the hosts of lost nodes."""
    arguments = ["run", *get_worker_arguments(store, options.processes_per_node), *dataset,
                 f"--slab-reads={options.slab_read_count}",
                 f"--checkpoint-size={options.checkpoint_size}"]
    if not options.fault_command:
        run_bench(store.hosts, arguments, options.uses_preload, phases=phases)
        return
    arguments += [f"--tolerate-node-loss={options.lost_node_count}",
                  "--midpoint-phase=write-intermediates",
                  f"--midpoint-command={options.fault_command}"]
    lost_indexes = run_bench(store.hosts, arguments, options.uses_preload, FAULT_PEER_TIMEOUT,
                             phases)
    if store.hosts.index == 0 and len(lost_indexes) != options.lost_node_count:
        raise StormFailure(f"the workers lost hosts {lost_indexes}, "
                           f"expected {options.lost_node_count} hosts")
    store.hosts.exclude_lost_hosts(lost_indexes)


def run_main_job(hosts: Hosts, store_options: StoreOptions, options: MainJobOptions) -> None:
    dataset = [f"--projections={options.projections_per_node * store_options.node_count}",
               f"--projection-size={options.projection_size}"]
    archive_arguments = [*dataset, f"--processes={ARCHIVE_PROCESSES_PER_HOST}"]
    with open_archive(hosts, store_options) as archive:
        run_bench(hosts, ["generate", str(archive), *archive_arguments], uses_preload=False)
        with start_store(hosts, store_options) as store:
            report_measurement(hosts, "bring-up", nodes=store.node_count,
                               ready_seconds=store.ready_seconds)
            phases: list[Phase] = []
            with sample_host(hosts.local_address) as samples:
                run_staging_command(store, "stage-in", f"{archive}/raw", "/raw", phases)
                with report_request_balance(store, "workers"):
                    run_workers(store, dataset, options, phases)
                run_staging_command(store, "stage-out", "/results", f"{archive}/results", phases)
            report_profiles(hosts, phases, samples)
            eviction_count = store.get_eviction_count()
            report_measurement(hosts, "teardown", seconds=store.tear_down())
        run_bench(hosts, ["check", str(archive), *archive_arguments], uses_preload=False)
    # Last, so that the results of a run with a needless eviction are checked too.
    check_eviction_count(eviction_count, options.lost_node_count if options.fault_command else 0)
