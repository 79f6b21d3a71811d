"""A store whose disks, links and archive have low limits, and the traffic of its phases."""

import bisect
import json
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TypeVar

from tools.fault_cluster.cluster import BUILD_DIRECTORY, EXECUTABLE, Cluster, ClusterOptions
from tools.fault_cluster.disk import DiskCounters
from tools.fault_cluster.network import get_address

BENCH = str(BUILD_DIRECTORY / "bin/mayfly-bench")
SAMPLE_INTERVAL_SECONDS = 0.01
COORDINATOR_PORT = 7400
PHASE_TIMEOUT_SECONDS = 600
# The nightly run's rates on one node, as multiples of the SSD's write rate. See docs/sizing.md.
READ_FACTOR = 1.5
LINK_FACTOR = 6
ARCHIVE_FACTOR = 0.2
SLOW_FRACTION = 0.5

Sample = TypeVar("Sample")


@dataclass(frozen=True)
class Hardware:
    node_count: int
    processes_per_node: int
    memory_bytes: int
    write_rate: int  # Of one disk, in bytes a second.
    read_rate: int
    slow_node_count: int  # The first nodes, whose disks read at `SLOW_FRACTION` of `read_rate`.
    disk_weights: tuple[int, ...]
    scratch_parent: Path

    def get_read_rate(self, rank: int) -> int:
        return int(self.read_rate * (SLOW_FRACTION if rank < self.slow_node_count else 1))

    @property
    def mean_read_rate(self) -> float:
        return sum(map(self.get_read_rate, range(self.node_count))) / self.node_count

    @property
    def link_rate(self) -> int:
        return LINK_FACTOR * self.write_rate

    @property
    def archive_rate(self) -> int:
        return int(ARCHIVE_FACTOR * self.write_rate * self.node_count)


@dataclass(frozen=True)
class Phase:
    name: str
    start_time: float
    seconds: float
    operation_count: int
    byte_count: int
    p99_seconds: float | None = None


class LimitedStore:
    """Each node has a network namespace, and loop devices that a cgroup throttles."""

    def __init__(self, hardware: Hardware, disk_bytes: int, cleanup: ExitStack) -> None:
        self.hardware = hardware
        self.directory = Path(
            cleanup.enter_context(TemporaryDirectory(dir=hardware.scratch_parent)))
        ranks = tuple(range(hardware.node_count))
        options = ClusterOptions(hardware.node_count, hardware.memory_bytes, disk_bytes,
                                 daemon_options=(f"--archive-bandwidth={hardware.archive_rate}",),
                                 separate_disk_ranks=ranks, disk_weights=hardware.disk_weights)
        self.cluster = Cluster(self.directory, options, cleanup)
        for rank in ranks:
            self.cluster.io_cgroups[rank].set_limit("bps", hardware.write_rate, ["write"])
            self.cluster.io_cgroups[rank].set_limit("bps", hardware.get_read_rate(rank), ["read"])
            cleanup.enter_context(
                self.cluster.network.limit_send_rate(rank, 8 * hardware.link_rate // 10**6))
        self._disk_samples: list[tuple[float, list[DiskCounters]]] = []
        self._request_samples: list[tuple[float, int]] = []
        self._is_closing = threading.Event()
        self._cleanup = cleanup
        self._start_sampling(self._sample_disks)

    def run_staging(self, command: str, source: Path | str, target: Path | str,
                    byte_count: int) -> Phase:
        start_time = time.monotonic()
        result = self.cluster.run_command(0, command, source, target)
        if result.returncode != 0:
            raise RuntimeError(f"mayfly {command} failed: {result.stderr}")
        return Phase(command, start_time, time.monotonic() - start_time, 0, byte_count)

    def run_bench(self, *arguments: str) -> list[Phase]:
        """Runs a group of mayfly-bench on each node, with the preload library."""
        commands = [
            [*namespace.get_command_prefix(), EXECUTABLE, "exec", "--", BENCH, *arguments,
             str(node.mount), "--json", f"--processes={self.hardware.processes_per_node}",
             f"--coordinator={get_address(0)}:{COORDINATOR_PORT}", f"--group={rank}",
             f"--groups={self.hardware.node_count}", f"--phase-timeout={PHASE_TIMEOUT_SECONDS}"]
            for rank, (node, namespace) in enumerate(
                zip(self.cluster.nodes, self.cluster.network.namespaces))]
        for node, command in zip(self.cluster.nodes[1:], commands[1:]):
            node.start_application(command)
        report = json.loads(subprocess.check_output(commands[0]))
        # The phases follow each other without a gap, and the report follows the last.
        start_time = time.monotonic() - report["total_seconds"]
        phases = []
        for phase in report["phases"]:
            phases.append(Phase(phase["name"], start_time, phase["seconds"], phase["operations"],
                                phase["bytes"], phase["p99_us"] / 1e6))
            start_time += phase["seconds"]
        return phases

    def start_counting_requests(self) -> None:
        self._start_sampling(self._sample_requests)

    def get_disk_traffic(self, phase: Phase) -> list[DiskCounters]:
        """Returns the increase of each disk's counters during `phase`."""
        first, last = find_samples(self._disk_samples, phase)
        return [DiskCounters(*(end - begin for begin, end in zip(*pair)))
                for pair in zip(first, last)]

    def get_request_count(self, phase: Phase) -> int | None:
        if not self._request_samples:
            return None
        first, last = find_samples(self._request_samples, phase)
        return last - first

    def _sample_disks(self) -> None:
        self._disk_samples.append((time.monotonic(), [
            disk.read_counters() for disks in self.cluster.disks.values() for disk in disks]))

    def _sample_requests(self) -> None:
        count = sum(node["requests_served"] for node in self.cluster.get_status()["nodes"])
        self._request_samples.append((time.monotonic(), count))

    def _start_sampling(self, take_sample: Callable[[], None]) -> None:
        def take_samples() -> None:
            while not self._is_closing.wait(SAMPLE_INTERVAL_SECONDS):
                take_sample()

        take_sample()
        thread = threading.Thread(target=take_samples)
        thread.start()
        self._cleanup.callback(thread.join)
        self._cleanup.callback(self._is_closing.set)


def find_samples(samples: list[tuple[float, Sample]], phase: Phase) -> tuple[Sample, Sample]:
    """Returns the last samples before the start and before the end of `phase`."""
    first, last = (max(bisect.bisect(samples, moment, key=lambda sample: sample[0]) - 1, 0)
                   for moment in (phase.start_time, phase.start_time + phase.seconds))
    return samples[first][1], samples[last][1]
