"""The loads, each on a new store."""

import random
from collections.abc import Callable
from dataclasses import dataclass

from ..comparison.settings import MIB, Metrics
from .store import Build, Store, Usage, start_store

GB = 10**9
MAX_CALLS_PER_FILE = 8192
DAEMON_BYTES = 1024 * MIB  # Beyond the files.


@dataclass(frozen=True)
class Load:
    process_count: int
    call_sizes: list[int]
    max_file_bytes: int
    creates_per_process: int
    uses_preload: bool

    @property
    def total_bytes(self) -> int:
        return self.process_count * self.max_file_bytes


class FileSet:
    """A file for each process, or a range of one shared file. Each call's bytes hold its offset."""

    def __init__(self, store: Store, load: Load, call_size: int, is_shared: bool = False) -> None:
        self._store = store
        self._load = load
        self._call_size = call_size
        self._is_shared = is_shared
        self._size = min(load.max_file_bytes, MAX_CALLS_PER_FILE * call_size)
        self._tag = random.getrandbits(32)

    def transfer(self, direction: str, mounts: list[str]) -> float:
        """Spreads the processes over `mounts`, and returns bytes a second. A read checks them."""
        command = ["fio", "--output-format=json", "--group_reporting", "--ioengine=psync",
                   f"--rw={direction}", f"--bs={self._call_size}", f"--size={self._size}",
                   "--fallocate=none", "--invalidate=0", "--verify=pattern", "--verify_fatal=1",
                   "--verify_state_save=0", f"--do_verify={int(direction == 'read')}",
                   f"--create_on_open={int(direction == 'write')}"]
        for index in range(self._load.process_count):
            name, offset = ("shared", index * self._size) if self._is_shared else (str(index), 0)
            command += [f"--name={index}", f"--filename={mounts[index % len(mounts)]}/{name}",
                        f"--offset={offset}", f"--verify_pattern=%o0x{self._tag:08x}{index:08x}"]
        totals = self._store.run_client(command, self._load.uses_preload)["jobs"][0][direction]
        if totals["io_bytes"] != self.total_bytes:
            raise RuntimeError(f"fio moved {totals['io_bytes']} of {self.total_bytes} bytes")
        return float(totals["bw_bytes"])

    def measure(self, label: str, direction: str, mounts: list[str]) -> Metrics:
        pids = self._store.get_node_values("pid")
        start = Usage.read(pids)
        rate = self.transfer(direction, mounts)
        usage = Usage.read(pids) - start
        name = f"{label}, {self._call_size // 1024} KiB"
        return {f"{name}: GB/s": rate / GB,
                f"{name}: daemon CPU s/GB": usage.processor_seconds * GB / self.total_bytes,
                f"{name}: daemon sleeps/MiB": usage.sleep_count * MIB / self.total_bytes}

    @property
    def total_bytes(self) -> int:
        return self._load.process_count * self._size


def measure_writes(build: Build, load: Load, is_shared: bool = False) -> Metrics:
    """Two daemons, so that each stores every byte. The first pass touches fresh memory."""
    metrics: Metrics = {}
    for call_size in load.call_sizes:
        with start_store(build, 2, 3 * load.total_bytes // 2 + DAEMON_BYTES) as store:
            mounts = store.get_node_values("mount")
            for memory in ["fresh", "reused"]:
                files = FileSet(store, load, call_size, is_shared)
                label = f"{'shared ' if is_shared else ''}write, {memory}"
                metrics |= files.measure(label, "write", mounts)
                files.transfer("read", mounts[::-1])
                store.remove_files()
    return metrics


def measure_reads(build: Build, load: Load) -> Metrics:
    """All processes on one of six daemons read what they wrote on another."""
    metrics: Metrics = {}
    for call_size in load.call_sizes:
        with start_store(build, 6, 3 * load.total_bytes // 2 + DAEMON_BYTES) as store:
            mounts = store.get_node_values("mount")
            files = FileSet(store, load, call_size)
            files.transfer("write", mounts[1:2])
            metrics |= files.measure("read", "read", mounts[:1])
    return metrics


def measure_creates(build: Build, load: Load) -> Metrics:
    with start_store(build, 2, 2 * DAEMON_BYTES) as store:
        report = store.run_client(
            [build.binary_directory / "mayfly-bench", "operations", "--json", "--suites=empty",
             f"--processes={4 * load.process_count}", f"--empty-files={load.creates_per_process}",
             *store.get_node_values("mount")], load.uses_preload)
    return {f"{phase['name']}, k/s": phase["operations_per_second"] / 1000
            for phase in report["phases"] if phase["name"].endswith("-empty")}


WORKLOADS: dict[str, Callable[[Build, Load], Metrics]] = {
    "write": measure_writes,
    "shared-write": lambda build, load: measure_writes(build, load, is_shared=True),
    "read": measure_reads,
    "create": measure_creates,
}
