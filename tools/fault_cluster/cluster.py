"""Brings a store up, injects faults and observes its recovery."""

import json
import os
import re
import secrets
import signal
import subprocess
from collections.abc import Collection, Sequence
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .cgroup import IoCgroup, MemoryCgroup
from .disk import Disk
from .network import INTERFACE, Network, get_address
from .node import REPOSITORY_ROOT, Node
from .polling import TIMEOUT_SECONDS, wait_until

MIB = 1 << 20
BUILD_DIRECTORY = Path(os.environ.get("MAYFLY_BUILD_DIR", REPOSITORY_ROOT / "build/release"))
EXECUTABLE = str(BUILD_DIRECTORY / "bin/mayfly")
RENDEZVOUS_PORT = 7000
FIRST_LEADER_RANK = 0


@dataclass(frozen=True)
class ClusterOptions:
    node_count: int = 8
    memory_bytes: int = 128 * MIB
    disk_bytes: int = 512 * MIB
    uses_cgroups: bool = False  # Limits each node's supervisor and daemon to `memory_bytes`.
    daemon_options: tuple[str, ...] = ()
    separate_disk_ranks: tuple[int, ...] = ()  # Each gets `Disk` objects and an `IoCgroup`.
    disk_weights: tuple[int, ...] = (1,)  # The relative sizes of the disks of such a rank.


class Cluster:
    """A ready store in `directory`, which keeps the logs. `cleanup` tears it down."""

    def __init__(self, directory: Path, options: ClusterOptions, cleanup: ExitStack) -> None:
        self.directory = directory
        self.options = options
        self.crashed_ranks: set[int] = set()
        self.disconnected_ranks: set[int] = set()  # Were paused or partitioned at some time.
        self.cgroups: list[MemoryCgroup] = []
        self.disks: dict[int, list[Disk]] = {}
        self.io_cgroups: dict[int, IoCgroup] = {}
        self.network = Network(options.node_count)
        cleanup.callback(self.network.close)
        # A dead node's cleanup process needs the network to learn of the store's end.
        cleanup.callback(wait_until, lambda: not any(directory.glob("node*/state/store.nodes")),
                         "all nodes have cleaned up")
        self._secret_path = directory / "secret"
        self._secret_path.touch(mode=0o600)
        self._secret_path.write_text(secrets.token_hex(32))
        self.nodes = [self._start_node(rank, cleanup) for rank in range(options.node_count)]
        cleanup.callback(self._terminate_all_nodes)
        self._attach_daemons(range(options.node_count))

    def get_live_ranks(self) -> list[int]:
        """Returns the ranks with a daemon, beginning with those that never had a fault."""
        return sorted((rank for rank, node in enumerate(self.nodes) if node.has_daemon()),
                      key=lambda rank: rank in self.disconnected_ranks | self.crashed_ranks)

    def get_daemon_command(self, rank: int, prefix: Sequence[str]) -> list[str]:
        return [*prefix, EXECUTABLE, "daemon", f"--rendezvous={get_address(0)}:{RENDEZVOUS_PORT}",
                f"--secret-file={self._secret_path}", f"--interface={INTERFACE}", f"--rank={rank}",
                f"--nodes={self.options.node_count}", f"--memory={self.options.memory_bytes}",
                f"--disk={self.options.disk_bytes}", *self.options.daemon_options]

    def run_command(self, rank: int, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [*self.network.namespaces[rank].get_command_prefix(), EXECUTABLE, *arguments,
             f"--state-dir={self.nodes[rank].state_directory}"],
            capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    def get_status(self, rank: int | None = None) -> Any:
        result = self.run_command(self.get_live_ranks()[0] if rank is None else rank,
                                  "status", "--json")
        if not result.stdout:
            raise RuntimeError(f"mayfly status failed: {result.stderr}")
        return json.loads(result.stdout)

    def read_evicted_ranks(self) -> list[int]:
        """Returns one entry for each eviction so far. Unlike `get_status`, it waits for nobody."""
        logs = "".join(node.read_logs() for node in self.nodes)
        evictions = set(re.findall(r"node (\d+) is evicted in epoch (\d+)", logs))
        return sorted(int(rank) for rank, _ in evictions)

    def wait_until_evicted(self, ranks: Collection[int]) -> None:
        """Waits for the first eviction of each of `ranks`."""
        wait_until(lambda: set(ranks).issubset(self.read_evicted_ranks()),
                   f"ranks {ranks} are evicted")

    def wait_until_protected(self, absent_ranks: Collection[int] = ()) -> None:
        """Waits for two copies of every shard on exactly the live nodes outside `absent_ranks`."""
        def is_protected() -> bool:
            status = self.get_status()
            ready_ranks = {node["rank"] for node in status["nodes"] if node["state"] == "ready"}
            return ready_ranks == members and status["state"] == "ready"

        members = set(self.get_live_ranks()).difference(absent_ranks)
        wait_until(is_protected, f"ranks {members} hold two copies of every shard")

    def crash_daemon(self, rank: int) -> None:
        """Kills the daemon. Its supervisor reports the exit."""
        self.crashed_ranks.add(rank)
        self.nodes[rank].kill_daemon()

    def power_off_node(self, rank: int) -> None:
        """Kills all of the node's processes, and lets no packet tell the others."""
        self.network.isolate_nodes([rank])
        self.nodes[rank].signal_applications(signal.SIGKILL)
        self.nodes[rank].supervisor.kill()
        self.crash_daemon(rank)

    def pause_node(self, rank: int) -> None:
        self.disconnected_ranks.add(rank)
        self.nodes[rank].signal_store(signal.SIGSTOP)
        self.nodes[rank].signal_applications(signal.SIGSTOP)

    def resume_node(self, rank: int) -> None:
        self.nodes[rank].signal_applications(signal.SIGCONT)
        self.nodes[rank].signal_store(signal.SIGCONT)

    def restart_node(self, rank: int) -> None:
        """Runs a crashed node's command again, with the same directories."""
        predecessor = self.nodes[rank].supervisor
        self.nodes[rank].start_supervisor()
        self._attach_daemons([rank])
        predecessor.wait(TIMEOUT_SECONDS)

    def _terminate_all_nodes(self) -> None:
        self.network.heal_partitions()
        for node in self.nodes:
            node.supervisor.terminate()
            node.signal_store(signal.SIGCONT)

    def _start_node(self, rank: int, cleanup: ExitStack) -> Node:
        prefix = self.network.namespaces[rank].get_command_prefix()
        if self.options.uses_cgroups:
            self.cgroups.append(MemoryCgroup(self.options.memory_bytes))
            cleanup.callback(self.cgroups[rank].close)
            prefix += self.cgroups[rank].get_command_prefix()
        disks = self._create_disks(rank, cleanup)
        directories = [disk.directory for disk in disks]
        if disks:
            self.disks[rank] = disks
            self.io_cgroups[rank] = IoCgroup(directories)
            cleanup.callback(self.io_cgroups[rank].close)
            prefix += self.io_cgroups[rank].get_command_prefix()
        node = Node(self.directory / f"node{rank}", self.get_daemon_command(rank, prefix),
                    directories)
        node.start_supervisor()
        cleanup.callback(node.tear_down)
        for disk in disks:
            cleanup.callback(disk.unblock_writes)
        if disks:
            cleanup.callback(self.io_cgroups[rank].remove_limits)
        return node

    def _create_disks(self, rank: int, cleanup: ExitStack) -> list[Disk]:
        if rank not in self.options.separate_disk_ranks:
            return []
        # A daemon takes at most the free space divided by the number of daemons on the host.
        total_bytes = 2 * self.options.node_count * self.options.disk_bytes
        weights = self.options.disk_weights
        return [cleanup.enter_context(closing(Disk(self.directory / f"disk{rank}-{index}",
                                                   total_bytes * weight // sum(weights))))
                for index, weight in enumerate(weights)]

    def _attach_daemons(self, ranks: Sequence[int]) -> None:
        wait_until(lambda: all(self.nodes[rank].is_ready() for rank in ranks), "bring-up ends")
        status = self.get_status(ranks[0])
        for rank in ranks:
            self.nodes[rank].attach_daemon(status["nodes"][rank]["pid"])
