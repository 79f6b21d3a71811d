"""Large files that the store places on their writer's node, and reads from their backups."""

import os
from collections.abc import Iterator

from ..cells import encode_cell
from ..history import ABSENT, Kind
from ..worker import Worker
from .base import Workload, write_fully
from .own_files import fill_cells


class SequentialFiles(Workload):
    """Each worker creates, extends, closes, overwrites and unlinks its files in turn. All read."""

    subdirectory = "sequential"
    files_per_worker = 2
    cell_size = 1_000_003
    max_cell_count = 10

    def __init__(self, worker: Worker) -> None:
        super().__init__(worker)
        self.file_count = 0
        self.remaining_steps: Iterator[None] = iter(())

    def list_targets(self) -> list[str]:
        return [self.get_target(f"{worker_index}-{index}") for index in range(self.files_per_worker)
                for worker_index in range(self.worker.worker_count)]

    def read_target(self, target: str) -> None:
        with self.worker.record_operation(Kind.READ, target) as operation:
            operation.needs_lease = True
            operation.reads = self.read_cells(target, self.cell_size) or {}

    def run_step(self) -> None:
        if self.worker.random.random() < 0.4:
            targets = self.list_targets()
            self.read_target(targets[self.worker.choose_skewed_index(len(targets))])
            return
        try:
            next(self.remaining_steps)
        except StopIteration:
            self.file_count += 1
            name = f"{self.worker.index}-{self.file_count % self.files_per_worker}"
            self.remaining_steps = self.recreate_file(self.get_target(name))

    def recreate_file(self, target: str) -> Iterator[None]:
        """Yields between operations, so that a fault finds files in every state."""
        path = self.get_path(target)
        cell_count = self.worker.random.randint(1, self.max_cell_count)
        with self.worker.record_operation(Kind.OPEN, target,
                                          fill_cells(0, self.max_cell_count, ABSENT),
                                          publishes=True):
            path.unlink(missing_ok=True)
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644)
        try:
            for cell_index in range(cell_count):
                self.write_cell(target, descriptor, cell_index)
                yield
        except OSError:
            os.close(descriptor)
            raise
        with self.worker.record_operation(Kind.CLOSE, target, publishes=True):
            os.close(descriptor)
        yield
        self.record_write(Kind.WRITE, target, os.O_WRONLY, self.cell_size,
                          self.worker.random.randrange(cell_count))

    def write_cell(self, target: str, descriptor: int, cell_index: int) -> None:
        token = self.worker.create_token()
        data = encode_cell(target, token, self.cell_size)
        with self.worker.record_operation(Kind.WRITE, target, {str(cell_index): token}):
            write_fully(descriptor, data, cell_index * self.cell_size)
