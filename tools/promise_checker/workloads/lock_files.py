"""The pattern of flock(1) and filelock, with locks that are held for most of the time."""

import fcntl
import os
import time
from collections.abc import Callable
from contextlib import suppress

from ..cells import encode_cell
from ..history import Kind
from .base import Workload, open_descriptor, write_fully

LOCK_FUNCTIONS: list[Callable[[int, int], object]] = [fcntl.flock, fcntl.lockf]


class ContendedLockFiles(Workload):
    """Each counter has a lock file, for which two workers on consecutive nodes contend.

    Locking and unlocking are operations of their own, so the history shows who held a lock when.
    """

    subdirectory = "contended-locks"
    cell_size = 101
    delay_seconds = 0.02

    def list_targets(self) -> list[str]:
        return [self.get_target(index) for index in range(self.worker.worker_count)]

    def read_target(self, target: str) -> None:
        self.record_read(Kind.READ, target, self.cell_size)

    def choose_lock(self) -> tuple[int, int]:
        """Returns a counter's index and the lock mode."""
        offset = self.worker.random.choice([0, self.worker.workers_per_node])
        return (self.worker.index + offset) % self.worker.worker_count, fcntl.LOCK_EX

    def run_step(self) -> None:
        counter_index, mode = self.choose_lock()
        target = self.get_target(counter_index)
        lock_target = f"{target}.lock"
        set_lock = LOCK_FUNCTIONS[counter_index % len(LOCK_FUNCTIONS)]

        def release_lock(descriptor: int) -> None:
            try:  # A close alone would end a fence only after it has returned.
                set_lock(descriptor, fcntl.LOCK_UN)
            finally:
                os.close(descriptor)

        access_mode = os.O_RDWR if mode == fcntl.LOCK_EX else os.O_RDONLY
        with self.worker.record_operation(Kind.LOCK, lock_target):
            descriptor = os.open(self.get_path(lock_target), access_mode | os.O_CREAT, 0o644)
            try:
                set_lock(descriptor, mode)
            except OSError:
                with suppress(OSError):
                    release_lock(descriptor)
                raise
        try:
            time.sleep(self.delay_seconds)
            self.update_counter(target)
        finally:
            with self.worker.record_operation(Kind.UNLOCK, lock_target):
                release_lock(descriptor)

    def update_counter(self, target: str) -> None:
        token = self.worker.create_token()
        with self.worker.record_operation(Kind.UPDATE_GUARDED, target, {"0": token},
                                          publishes=True) as operation:
            operation.reads = self.read_cells(target, self.cell_size) or {}
            time.sleep(self.delay_seconds)
            with open_descriptor(self.get_path(target), os.O_WRONLY | os.O_CREAT) as descriptor:
                write_fully(descriptor, encode_cell(target, token, self.cell_size), 0)


class UncontendedLockFiles(ContendedLockFiles):
    """Shared and exclusive locks that no other worker requests, like those of HDF5."""

    subdirectory = "uncontended-locks"

    def choose_lock(self) -> tuple[int, int]:
        return self.worker.index, self.worker.random.choice([fcntl.LOCK_SH, fcntl.LOCK_EX])
