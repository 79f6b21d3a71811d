"""Files that all workers write."""

import fcntl
import mmap
import os
import time
from abc import abstractmethod

from ..cells import decode_cells, encode_cell
from ..history import TORN, ZEROS, Kind
from ..worker import Worker
from .base import Workload, open_descriptor, write_fully


def drop_holes(cells: dict[str, str]) -> dict[str, str]:
    """In a shared file, other workers decide whether an unwritten cell is a hole or absent."""
    return {cell: value for cell, value in cells.items() if value != ZEROS}


class DisjointRanges(Workload):
    """Interleaved cells of one file, aligned to neither pages nor blocks."""

    subdirectory = "disjoint"
    cell_size = 47_008
    cells_per_worker = 6

    def list_targets(self) -> list[str]:
        return [self.get_target("file")]

    def read_target(self, target: str) -> None:
        with self.worker.record_operation(Kind.READ, target) as operation:
            operation.reads = drop_holes(self.read_cells(target, self.cell_size) or {})

    def run_step(self) -> None:
        [target] = self.list_targets()
        if self.worker.random.random() < 0.15:
            self.read_target(target)
        else:
            row = self.worker.random.randrange(self.cells_per_worker)
            self.write_cell(target, row * self.worker.worker_count + self.worker.index)

    def write_cell(self, target: str, cell_index: int) -> None:
        flags = os.O_CREAT | self.worker.random.choice([os.O_WRONLY, os.O_RDWR])
        self.record_write(Kind.WRITE, target, flags, self.cell_size, cell_index)


class MappedSlabs(DisjointRanges):
    """Stores into a shared mapping, in which each page holds cells of several nodes."""

    subdirectory = "mapped"
    cell_size = 1501

    def set_up(self) -> None:
        super().set_up()
        [target] = self.list_targets()
        with open_descriptor(self.get_path(target), os.O_WRONLY | os.O_CREAT) as descriptor:
            os.ftruncate(descriptor,
                         self.cell_size * self.cells_per_worker * self.worker.worker_count)

    def write_cell(self, target: str, cell_index: int) -> None:
        token = self.worker.create_token()
        offset = cell_index * self.cell_size
        with (self.worker.record_operation(Kind.WRITE_MAPPED, target, {str(cell_index): token},
                                           publishes=True),
              open_descriptor(self.get_path(target), os.O_RDWR) as descriptor,
              mmap.mmap(descriptor, 0) as mapping):
            mapping[offset:offset + self.cell_size] = encode_cell(target, token, self.cell_size)
            mapping.flush()


class Appends(Workload):
    """O_APPEND to a file that is named after the current second, which bounds its size."""

    subdirectory = "appended"
    record_size = 1021

    def read_target(self, target: str) -> None:
        self.record_read(Kind.READ_APPENDED, target, self.record_size)

    def run_step(self) -> None:
        target = self.get_target(int(time.time()))
        if self.worker.random.random() < 0.15:
            self.read_target(target)
        else:
            # With O_APPEND, Linux ignores the offset of pwrite.
            self.record_write(Kind.APPEND, target, os.O_WRONLY | os.O_CREAT | os.O_APPEND,
                              self.record_size)


class LockedCounters(Workload):
    """Read-modify-write under a lock, through a descriptor that stays open.

    An update stores a unique token instead of a sum, so that a lost update names both operations.
    Each counter is a target of its own, and all share one page of one file.
    """

    counter_count: int
    cell_size = 101

    def __init__(self, worker: Worker) -> None:
        super().__init__(worker)
        self.path = self.get_path(self.get_target("file"))
        self.descriptor: int | None = None

    @abstractmethod
    def set_lock(self, descriptor: int, command: int, offset: int) -> None:
        """Applies LOCK_EX or LOCK_UN to the counter at `offset`."""

    def set_up(self) -> None:
        super().set_up()
        self.path.touch()

    def list_targets(self) -> list[str]:
        return [self.get_target(f"file#{index}") for index in range(self.counter_count)]

    def get_offset(self, target: str) -> int:
        return self.list_targets().index(target) * self.cell_size

    def read_counter(self, descriptor: int, target: str) -> dict[str, str]:
        data = os.pread(descriptor, self.cell_size, self.get_offset(target))
        return drop_holes(decode_cells(target, data, self.cell_size))

    def read_target(self, target: str) -> None:
        with (self.worker.record_operation(Kind.READ, target) as operation,
              open_descriptor(self.path, os.O_RDONLY) as descriptor):
            operation.reads = self.read_counter(descriptor, target)

    def run_step(self) -> None:
        target = self.list_targets()[self.worker.choose_skewed_index(self.counter_count)]
        offset = self.get_offset(target)
        token = self.worker.create_token()
        with self.worker.record_operation(Kind.UPDATE_LOCKED, target, {"0": token},
                                          publishes=True) as operation:
            if self.descriptor is None:
                self.descriptor = os.open(self.path, os.O_RDWR)
            descriptor = self.descriptor
            try:
                self.set_lock(descriptor, fcntl.LOCK_EX, offset)
                operation.reads = self.read_counter(descriptor, target)
                write_fully(descriptor, encode_cell(target, token, self.cell_size), offset)
                self.set_lock(descriptor, fcntl.LOCK_UN, offset)
            except OSError:
                self.descriptor = None
                os.close(descriptor)  # Releases the lock.
                raise


class FlockCounters(LockedCounters):
    subdirectory = "flock"
    counter_count = 1

    def set_lock(self, descriptor: int, command: int, offset: int) -> None:
        fcntl.flock(descriptor, command)


class FcntlCounters(LockedCounters):
    subdirectory = "fcntl"
    counter_count = 4

    def set_lock(self, descriptor: int, command: int, offset: int) -> None:
        fcntl.lockf(descriptor, command, self.cell_size, offset)


class LockFileCounters(FlockCounters):
    """The lock is on one file and the counter in another, as with flock(1)."""

    subdirectory = "lock-file"
    lock_hold_seconds = 0.002

    def run_step(self) -> None:
        [target] = self.list_targets()
        token = self.worker.create_token()
        with (self.worker.record_operation(Kind.UPDATE_LOCKED, target, {"0": token},
                                           publishes=True) as operation,
              open_descriptor(self.path.with_suffix(".lock"), os.O_RDWR | os.O_CREAT) as lock):
            fcntl.flock(lock, fcntl.LOCK_EX)
            try:
                with open_descriptor(self.path, os.O_RDONLY) as descriptor:
                    operation.reads = self.read_counter(descriptor, target)
                time.sleep(self.lock_hold_seconds)
                with open_descriptor(self.path, os.O_WRONLY) as descriptor:
                    write_fully(descriptor, encode_cell(target, token, self.cell_size), 0)
            finally:
                # A close would end the lock, and with it a fence, only after it has returned.
                fcntl.flock(lock, fcntl.LOCK_UN)


class SharedLocks(FlockCounters):
    """Reads twice under a shared lock. Rare updates close the file, so it is mostly delegated."""

    subdirectory = "shared-flock"
    update_probability = 0.05
    lock_hold_seconds = 0.002

    def run_step(self) -> None:
        if self.worker.random.random() < self.update_probability:
            self.update_and_close()
        else:
            self.read_under_lock()

    def update_and_close(self) -> None:
        super().run_step()
        descriptor, self.descriptor = self.descriptor, None
        assert descriptor is not None
        with self.worker.record_operation(Kind.CLOSE, self.list_targets()[0]):
            os.close(descriptor)

    def read_under_lock(self) -> None:
        [target] = self.list_targets()
        with (self.worker.record_operation(Kind.READ_LOCKED, target) as operation,
              open_descriptor(self.path, os.O_RDONLY) as descriptor):
            fcntl.flock(descriptor, fcntl.LOCK_SH)
            cells = self.read_counter(descriptor, target)
            time.sleep(self.lock_hold_seconds)
            is_unchanged = self.read_counter(descriptor, target) == cells
            operation.reads = cells if is_unchanged else {"0": TORN}
