"""Starts, observes and ends the store of a storm."""

import json
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from tools.fault_cluster.cluster import EXECUTABLE
from tools.fault_cluster.polling import wait_until

from .hosts import RENDEZVOUS_PORT_OFFSET, TIMEOUT_SECONDS, Hosts


class StormFailure(Exception):
    """The store has broken a requirement that does not depend on speed."""


def check_eviction_count(count: int | None, expected_count: int) -> None:
    if count is not None and count != expected_count:
        raise StormFailure(f"the store has had {count} evictions, expected {expected_count}")


@dataclass(frozen=True)
class StoreOptions:
    node_count: int
    launcher: str  # On one host.
    secret_file: Path | None  # On several hosts.
    arguments: Sequence[str]  # For `mayfly up` or `mayfly daemon`.
    rendezvous_port_offset: int = RENDEZVOUS_PORT_OFFSET


class Store:
    """One host runs `mayfly up`, or each of several runs `mayfly daemon` for its ranks.

    Ranks descend with the host index, so that the benchmark's coordinator is not on a voter.
    """

    def __init__(self, hosts: Hosts, options: StoreOptions, directory: Path) -> None:
        self.hosts = hosts
        self.node_count = options.node_count
        self.directory = directory
        self.local_ranks = [rank for rank in range(self.node_count)
                            if self.get_host_index(rank) == hosts.index]
        self.ready_seconds = 0.0  # From the last start of a command; set by `start_daemons`.
        self._options = options
        self._state_option = f"--state-dir={directory}/state"
        self._supervisors: list[subprocess.Popen[str]] = []

    def get_host_index(self, rank: int) -> int:
        return self.hosts.count - 1 - rank % self.hosts.count

    def get_mount(self, local_rank: int) -> Path:
        mount = self.directory / "state/mnt"
        return mount / str(local_rank) if len(self.local_ranks) > 1 else mount

    def start_daemons(self) -> None:
        """Collective. Returns when the store is ready."""
        arguments = [f"--nodes={self.node_count}", *self._options.arguments]
        rendezvous_host = self.hosts.all_gather(self.hosts.local_address)[self.get_host_index(0)]
        start_time = time.time()
        if self.hosts.count == 1:
            self.run_command("up", f"--launcher={self._options.launcher}", *arguments)
        else:
            self._start_supervisors(rendezvous_host, arguments)
        start_times, ready_times = zip(*self.hosts.all_gather((start_time, time.time())))
        self.ready_seconds = max(ready_times) - max(start_times)

    def tear_down(self) -> float:
        """Collective. Returns the seconds from `mayfly down` until no host has anything left."""
        self.hosts.wait_for_all()
        start_time = time.time()
        if self.hosts.index == 0:
            self.run_command("down")
        wait_until(self._is_gone, f"teardown has left nothing of the store in {self.directory}")
        start_times, end_times = zip(*self.hosts.all_gather((start_time, time.time())))
        return float(max(end_times) - start_times[0])

    def stop_local_daemons(self) -> None:
        for supervisor in self._supervisors:
            supervisor.terminate()
        for supervisor in self._supervisors:
            supervisor.communicate(timeout=TIMEOUT_SECONDS)
        if self.hosts.count > 1:
            # A dead mount stays while other hosts run. Without the table, `down` spares them.
            (self.directory / "state/store.nodes").unlink(missing_ok=True)
        if (self.directory / "state").exists():
            self.run_command("down")

    def get_status(self) -> Any:
        result = subprocess.run([EXECUTABLE, "status", "--json", self._state_option],
                                stdout=subprocess.PIPE, timeout=TIMEOUT_SECONDS)
        return json.loads(result.stdout)

    def get_eviction_count(self) -> int | None:
        """Returns None except on host 0."""
        return int(self.get_status()["evictions"]) if self.hosts.index == 0 else None

    def check_eviction_count(self, expected_count: int) -> None:
        check_eviction_count(self.get_eviction_count(), expected_count)

    def run_command(self, *arguments: str) -> None:
        subprocess.run([EXECUTABLE, *arguments, self._state_option], check=True,
                       stdout=subprocess.DEVNULL, timeout=TIMEOUT_SECONDS)

    def _start_supervisors(self, rendezvous_host: str, arguments: Sequence[str]) -> None:
        port = self.hosts.coordinator[1] + self._options.rendezvous_port_offset
        for rank in self.local_ranks:
            self._supervisors.append(subprocess.Popen(
                [EXECUTABLE, "daemon", self._state_option, f"--rank={rank}",
                 f"--rendezvous={rendezvous_host}:{port}",
                 f"--secret-file={self._options.secret_file}", *arguments],
                stderr=subprocess.PIPE, text=True))
        for supervisor in self._supervisors:
            assert supervisor.stderr
            if "is ready" not in (line := supervisor.stderr.readline()):
                raise StormFailure(line.strip())

    def _is_gone(self) -> bool:
        """The state directory contains the mounts, and each process has it in its arguments."""
        state_directory = self.directory / "state"
        return not state_directory.exists() and subprocess.run(
            ["pgrep", "--full", state_directory], stdout=subprocess.DEVNULL).returncode == 1


@contextmanager
def start_store(hosts: Hosts, options: StoreOptions) -> Iterator[Store]:
    with tempfile.TemporaryDirectory(prefix="mayfly-storm-") as directory:
        store = Store(hosts, options, Path(directory))
        try:
            store.start_daemons()
            yield store
        finally:
            store.stop_local_daemons()
