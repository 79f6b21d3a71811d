"""Runs the promise checker's commands on the nodes of a `Cluster`."""

import math
import statistics
import subprocess
import sys
from collections.abc import Collection

from ..promise_checker.checks import Scenario, check_history
from ..promise_checker.checks.stalls import LOCK_WAITING_KINDS
from ..promise_checker.history import Operation, load_history
from ..promise_checker.workloads.own_files import NewSmallFiles
from .cluster import EXECUTABLE, Cluster
from .polling import TIMEOUT_SECONDS, wait_until

MAX_REPORTED_VIOLATIONS = 20


class Recording:
    """Starts `record` on `ranks`, by default on all live nodes, in a new directory of the store.

    With `shares_nodes`, the commands of each odd rank run on the node before it, never preloaded.
    """

    def __init__(self, cluster: Cluster, mix: str = "posix", ranks: Collection[int] | None = None,
                 workers_per_node: int = 2, step_count: int = sys.maxsize,
                 is_preloaded: bool = False, shares_nodes: bool = False) -> None:
        self._cluster = cluster
        self._is_preloaded = is_preloaded
        self._shares_nodes = shares_nodes
        self._uses_s3 = mix == "s3"
        self.name = f"{mix}-{len(list(cluster.directory.glob(f'{mix}-*')))}"
        self.log_directory = cluster.directory / self.name
        self.log_directory.mkdir()
        self._options = [f"--mix={mix}", f"--workers={workers_per_node}",
                         f"--nodes={len(cluster.nodes)}"]
        self._recorders = {rank: self._start_command("record", rank, f"--steps={step_count}")
                           for rank in ranks or cluster.get_live_ranks()}
        if is_preloaded:  # The library silently uses FUSE if it cannot connect.
            for rank in map(self._get_host_rank, self._recorders):
                wait_until(cluster.nodes[rank].has_client_session, f"rank {rank} has a client")

    def wait_for_progress(self, ranks: Collection[int] | None = None,
                          operation_count: int = 300) -> None:
        """Waits for that many more operations on each of `ranks`, by default on all survivors."""
        targets = {rank: self._count_operations(rank) + operation_count
                   for rank in ranks or self._recorders.keys() - self._cluster.crashed_ranks}
        for rank, target in targets.items():
            wait_until(lambda: (self._count_operations(rank) >= target
                                or self._recorders[rank].poll() is not None),
                       f"rank {rank} has logged {target} operations in {self.log_directory}")

    def wait_for_any_progress(self, ranks: Collection[int], operation_count: int) -> None:
        """Waits for that many more operations on one of `ranks`."""
        targets = {rank: self._count_operations(rank) + operation_count for rank in ranks}
        wait_until(lambda: any(self._count_operations(rank) >= targets[rank] for rank in ranks),
                   f"one of ranks {ranks} has logged {operation_count} more operations")

    def wait_for_exit(self) -> None:
        for recorder in self._recorders.values():
            recorder.wait(TIMEOUT_SECONDS)

    def wait_for_last_step(self) -> None:
        """Waits for the exit of the recorders for as long as each of them makes progress."""
        while ranks := [rank for rank, recorder in self._recorders.items()
                        if recorder.poll() is None]:
            self.wait_for_progress(ranks, operation_count=100)

    def stop_workers(self) -> None:
        for recorder in self._recorders.values():
            recorder.terminate()
        self.wait_for_exit()

    def check_promises(self, allowed_errors: Collection[str] = (),
                       reader_ranks: Collection[int] | None = None,
                       divides_read_back: bool = False) -> list[Operation]:
        """Stops the workers, reads back and returns the history. Raises on any violation.

        With `divides_read_back`, every live node reads a part. Otherwise each reader reads
        everything, one file at a time, which can take longer than the timeout in a large store.
        """
        self.stop_workers()
        live_ranks = self._cluster.get_live_ranks()
        if divides_read_back:
            parts = {rank: (index, len(live_ranks)) for index, rank in enumerate(live_ranks)}
        else:
            parts = dict.fromkeys(reader_ranks or live_ranks[:2], (0, 1))
        for reader in [self._start_command("read-back", rank, "--part", *map(str, part))
                       for rank, part in parts.items()]:
            reader.wait(TIMEOUT_SECONDS)
        history = load_history(self.log_directory)
        violations = check_history(history, Scenario(
            self._cluster.crashed_ranks, self._cluster.disconnected_ranks, allowed_errors))
        if violations:
            raise AssertionError("\n".join([f"{len(violations)} violations in {self.log_directory}",
                                            *map(str, violations[:MAX_REPORTED_VIOLATIONS])]))
        if not any(operation.is_final and operation.reads for operation in history):
            raise AssertionError(f"no read-back in {self.log_directory} returned any data")
        return history

    def check_stalls(self, limit_seconds: float) -> None:
        """Raises if a node without a fault had a longer call, apart from waits for locks."""
        faulty_ranks = {*self._cluster.crashed_ranks, *self._cluster.disconnected_ranks}
        for operation in load_history(self.log_directory):
            if (operation.node not in faulty_ranks and operation.kind not in LOCK_WAITING_KINDS
                    and operation.end and operation.end - operation.start > limit_seconds):
                raise AssertionError(f"{operation} took longer than {limit_seconds} s")

    def check_recovery(self, repair_time: float, limit_seconds: float) -> None:
        """Raises if any call on a live node had a longer part after the Unix time `repair_time`."""
        for operation in load_history(self.log_directory):
            if (operation.node not in self._cluster.crashed_ranks and operation.end
                    and operation.end - max(operation.start, repair_time) > limit_seconds):
                raise AssertionError(f"{operation} took over {limit_seconds} s after the repair")

    def _get_host_rank(self, rank: int) -> int:
        return rank - rank % 2 if self._shares_nodes else rank

    def _start_command(self, command: str, rank: int, *options: str) -> subprocess.Popen[bytes]:
        host_rank = self._get_host_rank(rank)
        # The daemon's abstract socket and its S3 endpoint exist only in its network namespace.
        namespace_prefix = self._cluster.network.namespaces[host_rank].get_command_prefix()
        prefix = namespace_prefix if self._uses_s3 else []
        if self._is_preloaded and rank == host_rank:
            prefix = [*namespace_prefix, EXECUTABLE, "exec", "--"]
        if self._uses_s3:
            path = self.log_directory / f"node{rank}-s3.json"
            result = self._cluster.run_command(rank, "s3-env", "--json", f"--rank={rank}")
            result.check_returncode()
            path.write_text(result.stdout)
            options += (f"--s3-environment={path}",)
        return self._cluster.nodes[host_rank].start_application([
            *prefix, sys.executable, "-m", "tools.promise_checker", command,
            str(self._cluster.nodes[host_rank].mount / self.name), str(self.log_directory),
            f"--node={rank}", *self._options, *options])

    def _count_operations(self, rank: int) -> int:
        logs = self.log_directory.glob(f"node{rank}-worker*")
        return sum(log.read_bytes().count(b"\n") for log in logs) // 2


def fill_store(cluster: Cluster, step_count: int = sys.maxsize, mix: str = "fill") -> Recording:
    """Creates `step_count` files on each node, or files until each has got ENOSPC."""
    recording = Recording(cluster, mix, workers_per_node=1, step_count=step_count)
    recording.wait_for_last_step()
    return recording


def fill_nodes(cluster: Cluster, bytes_per_node: float) -> Recording:
    """Adds files whose two copies take `bytes_per_node` on each node."""
    file_count = math.ceil(bytes_per_node / 2 / statistics.mean(NewSmallFiles.file_sizes))
    return fill_store(cluster, file_count, "fill_evenly")
