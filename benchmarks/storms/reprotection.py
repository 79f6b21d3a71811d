"""Re-protection of data beyond RAM while applications saturate the other nodes."""

import json
import math
import statistics
import subprocess
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from tools.fault_cluster.cluster import EXECUTABLE, MIB

from .application_load import BLOCK_BYTES, BLOCKS_PER_FILE
from .hosts import TIMEOUT_SECONDS, Hosts
from .node_death import MAX_CONCURRENT_STATUS_COMMANDS, get_nodes, kill_silently, sample_status
from .report import report_measurement
from .store import Store, StoreOptions, StormFailure, start_store


@dataclass(frozen=True)
class ReprotectionOptions:
    patterns: Sequence[str]
    first_victim_rank: int  # Each pattern kills the next rank.
    fill_fraction: float
    process_count: int
    steady_seconds: float
    max_load_seconds: float  # After the eviction.


@dataclass(frozen=True)
class Workload:
    store: Store
    options: ReprotectionOptions
    input_file_count: int

    def start_processes(self, pattern: str) -> subprocess.Popen[bytes]:
        hosts = self.store.hosts
        numbers = (hosts.index, hosts.count, self.options.process_count, self.input_file_count)
        return subprocess.Popen(
            [EXECUTABLE, "exec", f"--state-dir={self.store.directory}/state", "--", sys.executable,
             "-m", "benchmarks.storms.application_load", pattern, self.store.get_mount(0),
             *map(str, numbers)], stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def stop_processes(load: subprocess.Popen[bytes]) -> list[float]:
    """Returns the end times of their operations."""
    output = load.communicate(timeout=TIMEOUT_SECONDS)[0]
    if load.returncode != 0:
        raise StormFailure(f"the application exited with code {load.returncode}")
    return list(json.loads(output))


def observe_reprotection(store: Store, eviction_count: int, max_seconds: float) -> list[Any]:
    """Returns times and statuses from `eviction_count` on, until protection or `max_seconds`."""
    samples: list[Any] = []
    with ThreadPoolExecutor(MAX_CONCURRENT_STATUS_COMMANDS) as pool:
        for sample_time, status in sample_status(store, pool):
            if status["evictions"] < eviction_count:
                continue
            samples.append((sample_time, status))
            if len(samples) > 1 and (is_protected(status)
                                     or sample_time >= samples[0][0] + max_seconds):
                break
    return samples


def is_protected(status: Any) -> bool:
    return bool(status["under_replicated_shards"] == 0)


def compute_send_rate(samples: list[Any], rank: int) -> float:
    """Returns MiB/s of backfill. A status has zero counters for a node that answered too late."""
    totals = [(sample_time, node["reprotection_sent_bytes"]) for sample_time, status in samples
              if (node := status["nodes"][rank])["requests_served"] > 0]
    if len(totals) < 2:
        raise StormFailure(f"rank {rank} answered {len(totals)} of {len(samples)} status commands")
    return float(totals[-1][1] - totals[0][1]) / MIB / float(totals[-1][0] - totals[0][0])


def measure_pattern(workload: Workload, pattern_index: int) -> None:
    """Collective. The victim runs no application, so the load is the same before and after."""
    store, options = workload.store, workload.options
    hosts, pattern = store.hosts, options.patterns[pattern_index]
    victim_rank = options.first_victim_rank + pattern_index
    dead_ranks = range(options.first_victim_rank, victim_rank + 1)
    load = None if store.local_ranks[0] in dead_ranks else workload.start_processes(pattern)
    time.sleep(options.steady_seconds)
    start_time = time.time()
    time.sleep(options.steady_seconds)
    victim = get_nodes(store)[victim_rank]
    fault_time = time.time()
    if store.local_ranks == [victim_rank]:
        kill_silently(victim["pid"])
    samples = []
    if hosts.index == 0:
        samples = observe_reprotection(store, pattern_index + 1, options.max_load_seconds)
    evicted_time, end_time = hosts.all_gather(samples and (samples[0][0], samples[-1][0]))[0]
    end_times = stop_processes(load) if load else []
    intervals = {"before": (start_time, fault_time), "during": (evicted_time, end_time)}
    operation_rates = {
        f"operations_per_second_{name}":
        sum(hosts.all_gather(sum(begin <= value < end for value in end_times))) / (end - begin)
        for name, (begin, end) in intervals.items()}
    if hosts.index == 0:
        send_rates = [compute_send_rate(samples, rank) for rank in range(store.node_count)
                      if rank not in dead_ranks]
        report_measurement(
            hosts, f"re-protection-{pattern}", seconds=end_time - evicted_time,
            is_protected=is_protected(samples[-1][1]),
            lost_mib=(victim["memory_used_bytes"] + victim["disk_used_bytes"]) / MIB,
            min_send_rate=min(send_rates), mean_send_rate=statistics.fmean(send_rates),
            max_send_rate=max(send_rates), **operation_rates)
        observe_reprotection(store, pattern_index + 1, math.inf)
    store.check_eviction_count(pattern_index + 1)
    hosts.wait_for_all()


def run_reprotection(hosts: Hosts, store_options: StoreOptions,
                     options: ReprotectionOptions) -> None:
    with start_store(hosts, store_options) as store:
        node_bytes = options.fill_fraction / 2 * get_nodes(store)[0]["memory_limit_bytes"]
        file_count = math.ceil(node_bytes / options.process_count / BLOCKS_PER_FILE / BLOCK_BYTES)
        workload = Workload(store, options, file_count)
        stop_processes(workload.start_processes("input"))
        hosts.wait_for_all()
        for pattern_index in range(len(options.patterns)):
            measure_pattern(workload, pattern_index)
