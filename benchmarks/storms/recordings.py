"""Runs the promise checker in small groups of nodes, so that its cost is linear in their number."""

import base64
import itertools
import subprocess
import sys
import zlib
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from tools.promise_checker.checks import Scenario, check_history
from tools.promise_checker.history import Operation, load_history

from .hosts import TIMEOUT_SECONDS
from .store import Store, StormFailure

GROUP_SIZE = 4


class GroupRecordings:
    """Starts `record` on the local ones of `ranks`. Each group has a directory of the store, whose
    files spread over all nodes. Its first rank reads them back and checks the group's logs.
    """

    def __init__(self, store: Store, ranks: Sequence[int], mix: str, workers_per_node: int,
                 cleanup: ExitStack, step_count: int = sys.maxsize) -> None:
        self._store = store
        self._mix = mix
        self._workers_per_node = workers_per_node
        self._cleanup = cleanup
        groups = [ranks[begin:begin + GROUP_SIZE] for begin in range(0, len(ranks), GROUP_SIZE)]
        self._groups_by_local_rank = {rank: group for group in groups for rank in group
                                      if rank in store.local_ranks}
        self._recorders = [self._start_command("record", rank, f"--steps={step_count}")
                           for rank in self._groups_by_local_rank]

    def wait_for_exit(self) -> None:
        self._wait_for_success(self._recorders)

    def stop_workers(self) -> None:
        for recorder in self._recorders:
            recorder.terminate()
        self.wait_for_exit()

    def check_promises(self, clock_skew_seconds: float) -> tuple[list[Operation], list[str]]:
        """Collective. Returns the history and the violations of the groups checked on this host."""
        self._send_logs_to_first_ranks()
        first_ranks = [rank for rank, group in self._groups_by_local_rank.items()
                       if rank == group[0]]
        self._wait_for_success([self._start_command("read-back", rank) for rank in first_ranks])
        operations: list[Operation] = []
        violations: list[str] = []
        for rank in first_ranks:
            history = load_history(self._get_log_directory(rank))
            operations += history
            violations += map(str, check_history(history, Scenario([], [], [], clock_skew_seconds)))
            if not any(operation.is_final and operation.reads for operation in history):
                violations.append(f"the {self._mix} read-back of rank {rank} returned no data")
        return operations, violations

    def _get_log_directory(self, rank: int) -> Path:
        return self._store.directory / f"{self._mix}-{self._groups_by_local_rank[rank][0]}"

    def _start_command(self, command: str, rank: int, *options: str) -> subprocess.Popen[bytes]:
        group = self._groups_by_local_rank[rank]
        log_directory = self._get_log_directory(rank)
        process = subprocess.Popen([
            sys.executable, "-m", "tools.promise_checker", command,
            self._store.get_mount(rank) / log_directory.name, log_directory, f"--mix={self._mix}",
            f"--node={group.index(rank)}", f"--nodes={len(group)}", f"--seed={group[0]}",
            f"--workers={self._workers_per_node}", *options])
        self._cleanup.callback(process.terminate)
        return process

    def _wait_for_success(self, processes: Sequence[subprocess.Popen[bytes]]) -> None:
        for process in processes:
            if process.wait(TIMEOUT_SECONDS) != 0:
                raise StormFailure(f"{process.args!r} exited with status {process.returncode}")

    def _send_logs_to_first_ranks(self) -> None:
        outbox = {}
        for rank, group in self._groups_by_local_rank.items():
            if group[0] not in self._store.local_ranks:
                logs = self._get_log_directory(rank).iterdir()
                outbox[self._store.get_host_index(group[0])] = [
                    base64.b64encode(zlib.compress(log.read_bytes())).decode() for log in logs]
        received_logs = itertools.chain(*self._store.hosts.exchange_values(outbox))
        for index, log in enumerate(received_logs):
            path = self._get_log_directory(self._store.local_ranks[0]) / f"received{index}.jsonl"
            path.write_bytes(zlib.decompress(base64.b64decode(log)))
