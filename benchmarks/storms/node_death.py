"""A node dies silently while memory is nearly full and every other node writes at its peak rate."""

import math
import os
import signal
import statistics
import time
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from typing import Any, NamedTuple

from tools.promise_checker.history import Kind, Operation
from tools.promise_checker.status_samples import ResidentField, read_resident_bytes
from tools.promise_checker.workloads.own_files import NewFiles

from .hosts import Hosts
from .recordings import GroupRecordings
from .report import report_measurement
from .store import Store, StoreOptions, StormFailure, start_store

STATUS_INTERVAL_SECONDS = 0.5
MAX_CONCURRENT_STATUS_COMMANDS = 32
RECOVERY_TIMEOUT_SECONDS = 300.0
# A stopped daemon is killed only after its eviction, so that no exit notice shortens the stall.
KILL_DELAY_SECONDS = 6.0


@dataclass(frozen=True)
class NodeDeathOptions:
    victim_rank: int
    fill_fraction: float
    steady_seconds: float
    clock_skew_seconds: float
    is_fault_external: bool


class Timeline(NamedTuple):
    """Wall-clock times. The fault follows `steady_end`."""

    steady_begin: float
    steady_end: float
    evicted: float
    protected: float


def sample_status(store: Store, pool: ThreadPoolExecutor) -> Iterator[tuple[float, Any]]:
    """Yields times and statuses. The commands overlap, because each waits for the dead node."""
    deadline = time.time() + RECOVERY_TIMEOUT_SECONDS
    pending: deque[tuple[float, Future[Any]]] = deque()
    while time.time() < deadline:
        if len(pending) < MAX_CONCURRENT_STATUS_COMMANDS:
            pending.append((time.time(), pool.submit(store.get_status)))
        time.sleep(STATUS_INTERVAL_SECONDS)
        while pending and pending[0][1].done():
            sample_time, status = pending.popleft()
            yield sample_time, status.result()
    raise StormFailure(f"no eviction and re-protection within {RECOVERY_TIMEOUT_SECONDS} s")


def observe_recovery(store: Store) -> tuple[float, float]:
    """Returns the times of the first sample after the eviction, and of a later, protected one."""
    with ThreadPoolExecutor(MAX_CONCURRENT_STATUS_COMMANDS) as pool:
        samples = sample_status(store, pool)
        evicted_time = next(sample_time for sample_time, status in samples if status["evictions"])
        return evicted_time, next(sample_time for sample_time, status in samples
                                  if status["under_replicated_shards"] == 0)


def kill_silently(pid: int) -> None:
    os.kill(pid, signal.SIGSTOP)
    time.sleep(KILL_DELAY_SECONDS)
    os.kill(pid, signal.SIGKILL)


def inject_fault(store: Store, options: NodeDeathOptions, victim: Any) -> Timeline | None:
    """Collective. Returns None on a host that has no other node than the victim."""
    hosts = store.hosts
    steady_begin = time.time()
    time.sleep(options.steady_seconds)
    steady_end = time.time()
    store.check_eviction_count(0)
    hosts.wait_for_all()
    report_measurement(hosts, "fault-due", rank=victim["rank"], host=victim["host"])
    with ThreadPoolExecutor(1) as pool:
        if options.victim_rank in store.local_ranks and not options.is_fault_external:
            pool.submit(kill_silently, victim["pid"])
        if store.local_ranks == [options.victim_rank]:
            time.sleep(RECOVERY_TIMEOUT_SECONDS if options.is_fault_external else 0)
            return None
        hosts.exclude_host(store.get_host_index(options.victim_rank))
        times = (steady_begin, steady_end, *observe_recovery(store)) if hosts.index == 0 else None
    return Timeline(*hosts.all_gather(times)[0])


def get_nodes(store: Store) -> Any:
    """Collective. Returns the nodes of `mayfly status`."""
    store.hosts.wait_for_all()
    return store.hosts.all_gather(store.get_status()["nodes"] if store.hosts.index == 0 else 0)[0]


def report_resident_memory(store: Store, name: str, nodes: Any, field: ResidentField) -> float:
    """Collective. Reports `field` of /proc/PID/status over --memory, and returns the maximum."""
    local_fractions = []
    for node in nodes:
        if node["rank"] in store.local_ranks:
            resident_bytes = read_resident_bytes(node["pid"], field)
            local_fractions.append(resident_bytes / node["memory_limit_bytes"])
    fractions: list[float] = sum(store.hosts.all_gather(local_fractions), [])
    report_measurement(store.hosts, name, mean=statistics.fmean(fractions), max=max(fractions))
    return max(fractions)


def report_reprotection(hosts: Hosts, before: Any, survivors: Any, timeline: Timeline) -> None:
    report_measurement(hosts, "re-protection", seconds=timeline.protected - timeline.evicted)
    for direction in ("sent", "received"):
        key = f"reprotection_{direction}_bytes"
        sizes = [node[key] - before[node["rank"]][key] for node in survivors]
        report_measurement(hosts, f"re-protection-{direction}", total_bytes=sum(sizes),
                           max_bytes=max(sizes), nodes=sum(size > 0 for size in sizes))


def report_writes(hosts: Hosts, history: list[Operation], timeline: Timeline) -> None:
    """Collective. Each write of the bulk mix is 1 MiB."""
    intervals = {"writes-before": (timeline.steady_begin, timeline.steady_end),
                 "writes-until-eviction": (timeline.steady_end, timeline.evicted),
                 "writes-during-re-protection": (timeline.evicted, timeline.protected)}
    for name, (begin, end) in intervals.items():
        local_latencies = [operation.end - operation.start for operation in history
                           if operation.kind == Kind.WRITE and operation.end
                           and begin <= operation.end < end]
        counts, maxima = zip(*hosts.all_gather((len(local_latencies),
                                                max(local_latencies, default=0.0))))
        report_measurement(hosts, name, mib_per_second=sum(counts) / (end - begin),
                           max_seconds=max(maxima))


def check_recording(hosts: Hosts, name: str, recording: GroupRecordings,
                    options: NodeDeathOptions) -> list[Operation]:
    """Collective. Returns the part of the history that this host has checked."""
    history, violations = recording.check_promises(options.clock_skew_seconds)
    operation_counts, violation_counts, examples = zip(
        *hosts.all_gather((len(history), len(violations), violations[:1])))
    report_measurement(hosts, f"promises-{name}", operations=sum(operation_counts),
                       violations=sum(violation_counts))
    if any(violation_counts):
        raise StormFailure("\n".join(sum(examples, [])))
    return history


def run_node_death(hosts: Hosts, store_options: StoreOptions, options: NodeDeathOptions) -> None:
    """The victim runs no worker, because a destroyed machine would take the log with it."""
    with start_store(hosts, store_options) as store, ExitStack() as cleanup:
        ranks = [rank for rank in range(store.node_count) if rank != options.victim_rank]
        data_bytes = options.fill_fraction / 2 * sum(
            node["memory_limit_bytes"] for node in get_nodes(store))
        file_count = math.ceil(data_bytes / len(ranks) / statistics.fmean(NewFiles.file_sizes))
        fill = GroupRecordings(store, ranks, "fill", 1, cleanup, file_count)
        fill.wait_for_exit()
        bulk = GroupRecordings(store, ranks, "bulk", 2, cleanup)
        posix = GroupRecordings(store, ranks, "posix", 1, cleanup)
        hosts.wait_for_all()
        time.sleep(options.steady_seconds)  # The workers' files reach their final sizes.
        before = get_nodes(store)
        report_resident_memory(store, "memory-before", before, "VmRSS")

        victim = before[options.victim_rank]
        if (timeline := inject_fault(store, options, victim)) is None:
            return
        for recording in (bulk, posix):
            recording.stop_workers()
        survivors = [node for node in get_nodes(store) if node["rank"] != options.victim_rank]
        report_reprotection(hosts, before, survivors, timeline)
        peak_fraction = report_resident_memory(store, "memory-peak", survivors, "VmHWM")
        report_writes(hosts, check_recording(hosts, "bulk", bulk, options), timeline)
        check_recording(hosts, "posix", posix, options)
        check_recording(hosts, "fill", fill, options)
        if peak_fraction > 1:
            raise StormFailure(f"a daemon's resident memory was {peak_fraction:.1%} of --memory")
        store.check_eviction_count(1)
        store.tear_down()
