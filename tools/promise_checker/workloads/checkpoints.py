"""Shared files that all workers keep open, so that nodes defer their opens and flushes."""

import os
import time
from contextlib import ExitStack

from ..cells import decode_cells, encode_cell
from ..history import ABSENT, Kind
from ..worker import Worker
from .base import Workload, open_descriptor, write_fully
from .own_files import fill_cells
from .shared_files import drop_holes


class Checkpoints(Workload):
    """One file for each second, which each worker fills from the start of its own slab.

    Only the writer of the last slab changes the size, so no other flush hides a lost one.
    """

    subdirectory = "checkpoints"
    cell_size = 512  # A cell lies in one page, so a truncate cannot split its write.
    cells_per_worker = 8
    first_cell_offset = 4 << 20  # A write to the first chunk would publish the size itself.
    read_probability = 0.04
    truncate_probability = 0.0

    def __init__(self, worker: Worker) -> None:
        super().__init__(worker)
        self.open_target: str | None = None
        self.descriptor = -1
        self.descriptors = ExitStack()

    def read_target(self, target: str) -> None:
        with self.worker.record_operation(Kind.READ, target) as operation:
            try:
                data = self.read_slabs(target)
            except FileNotFoundError:
                data = b""
            operation.reads = drop_holes(decode_cells(target, data, self.cell_size))

    def read_slabs(self, target: str) -> bytes:
        """Reads up to the end of the file, or to the size from `stat` or `lseek`."""
        path = self.get_path(target)
        size = self.first_cell_offset + self.get_cell_count() * self.cell_size
        size_source = self.worker.random.choice(["stat", "lseek", "read"])
        if size_source == "stat":
            size = path.stat().st_size
        elif size_source == "lseek":
            with open_descriptor(path, self.choose_access_mode()) as descriptor:
                size = os.lseek(descriptor, 0, os.SEEK_END)
        with open(path, self.worker.random.choice(["rb", "r+b"])) as file:
            file.seek(self.first_cell_offset)
            return file.read(max(size - self.first_cell_offset, 0))

    def run_step(self) -> None:
        second, row = divmod(int(time.time() * self.cells_per_worker), self.cells_per_worker)
        target = self.get_target(second)
        if target != self.open_target:
            self.switch_target(target)
        draw = self.worker.random.random()
        if draw < self.read_probability:
            self.read_target(self.get_target(second - self.worker.random.randrange(2)))
        elif draw < self.read_probability + self.truncate_probability:
            self.truncate_target(target)
        else:
            slab = (self.worker.index + second) % self.worker.worker_count
            self.write_cell(target, slab * self.cells_per_worker + row)

    def get_cell_count(self) -> int:
        return self.worker.worker_count * self.cells_per_worker

    def choose_access_mode(self) -> int:
        return self.worker.random.choice([os.O_WRONLY, os.O_WRONLY, os.O_RDWR])

    def switch_target(self, target: str) -> None:
        """Holds two descriptors: a node with only one does not defer its flushes."""
        if previous_target := self.open_target:
            self.open_target = None
            with self.worker.record_operation(Kind.CLOSE, previous_target):
                self.descriptors.close()
        with self.worker.record_operation(Kind.OPEN, target):
            for _ in range(2):
                self.descriptor = self.descriptors.enter_context(
                    open_descriptor(self.get_path(target), os.O_WRONLY | os.O_CREAT))
        self.open_target = target

    def truncate_target(self, target: str) -> None:
        cells = fill_cells(0, self.get_cell_count(), ABSENT)
        with self.worker.record_operation(Kind.TRUNCATE, target, cells, publishes=True):
            os.close(os.open(self.get_path(target), self.choose_access_mode() | os.O_TRUNC))

    def write_cell(self, target: str, cell_index: int) -> None:
        token = self.worker.create_token()
        data = encode_cell(target, token, self.cell_size)
        offset = self.first_cell_offset + cell_index * self.cell_size
        with self.worker.record_operation(Kind.WRITE, target, {str(cell_index): token},
                                          publishes=True):
            if self.worker.random.random() < 0.5:
                write_fully(self.descriptor, data, offset)
                os.fsync(self.descriptor)
            else:
                with open_descriptor(self.get_path(target),
                                     self.choose_access_mode() | os.O_CREAT) as descriptor:
                    write_fully(descriptor, data, offset)


class TruncatedCheckpoints(Checkpoints):
    """Adds `O_TRUNC` opens, which a node answers itself while it knows that the file is empty."""

    subdirectory = "truncated-checkpoints"
    read_probability = 0.2
    truncate_probability = 0.2
