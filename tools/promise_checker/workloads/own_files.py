"""Files that one worker writes and all read."""

import os
from dataclasses import dataclass

from ..cells import encode_cell
from ..history import ABSENT, PRESENT, ZEROS, Kind
from ..worker import Worker
from .base import Workload, write_fully

# The cell that distinguishes an empty file from a missing one.
ENTRY_CELL = "entry"


@dataclass
class OwnFile:
    target: str
    cell_size: int
    cell_count: int = 0
    descriptor: int | None = None


def get_cell_size(target: str) -> int:
    """File names end in their cell size, so that a reader needs nothing else."""
    return int(target.rpartition("-")[2])


def fill_cells(begin: int, end: int, value: str) -> dict[str, str]:
    return {str(index): value for index in range(begin, end)}


class OwnFiles(Workload):
    """Overwrites, holes and truncates through descriptors that stay open between steps.

    The last file is only ever written, so its size is unpublished whenever its node dies.
    """

    subdirectory = "own"
    cell_sizes: tuple[int, ...] = (3901, 47_008, 37, 300_007, 16_384, 299_993)
    max_cell_count = 16
    max_cells_per_write = 3

    def __init__(self, worker: Worker) -> None:
        super().__init__(worker)
        self.files = [OwnFile(self.get_target(f"{worker.index}-{cell_size}"), cell_size)
                      for cell_size in self.cell_sizes]

    def list_targets(self) -> list[str]:
        return [self.get_target(f"{worker_index}-{cell_size}") for cell_size in self.cell_sizes
                for worker_index in range(self.worker.worker_count)]

    def read_target(self, target: str) -> None:
        with self.worker.record_operation(Kind.READ, target) as operation:
            cells = self.read_cells(target, get_cell_size(target))
            operation.reads = {} if cells is None else {ENTRY_CELL: PRESENT, **cells}

    def run_step(self) -> None:
        if self.worker.random.random() < 0.4:
            targets = self.list_targets()
            self.read_target(targets[self.worker.choose_skewed_index(len(targets))])
            return
        file = self.files[self.worker.choose_skewed_index(len(self.files))]
        actions = [self.write_cells, self.truncate_file, self.sync_file, self.close_file]
        weights = [1, 0, 0, 0] if file is self.files[-1] else [5, 1, 1, 3]
        self.worker.random.choices(actions, weights)[0](file, self.open_file(file))

    def open_file(self, file: OwnFile) -> int:
        if file.descriptor is None:
            with self.worker.record_operation(Kind.OPEN, file.target, {ENTRY_CELL: PRESENT}):
                file.descriptor = os.open(self.get_path(file.target),
                                          os.O_CREAT | self.choose_access_mode(), 0o644)
        return file.descriptor

    def choose_access_mode(self) -> int:
        """The mode decides whether writes pass through the kernel's page cache."""
        return self.worker.random.choice([os.O_WRONLY, os.O_RDWR])

    def write_cells(self, file: OwnFile, descriptor: int) -> None:
        begin = self.worker.random.randrange(self.max_cell_count)
        end = min(begin + self.worker.random.randint(1, self.max_cells_per_write),
                  self.max_cell_count)
        tokens = {str(index): self.worker.create_token() for index in range(begin, end)}
        data = b"".join(encode_cell(file.target, token, file.cell_size)
                        for token in tokens.values())
        holes = fill_cells(file.cell_count, begin, ZEROS)
        with self.worker.record_operation(Kind.WRITE, file.target, holes | tokens):
            write_fully(descriptor, data, begin * file.cell_size)
        file.cell_count = max(file.cell_count, end)

    def truncate_file(self, file: OwnFile, descriptor: int) -> None:
        cell_count = self.worker.random.randrange(self.max_cell_count)
        writes = (fill_cells(file.cell_count, cell_count, ZEROS)
                  | fill_cells(cell_count, file.cell_count, ABSENT))
        with self.worker.record_operation(Kind.TRUNCATE, file.target, writes):
            os.ftruncate(descriptor, cell_count * file.cell_size)
        file.cell_count = cell_count

    def sync_file(self, file: OwnFile, descriptor: int) -> None:
        with self.worker.record_operation(Kind.FSYNC, file.target, publishes=True):
            os.fsync(descriptor)

    def close_file(self, file: OwnFile, descriptor: int) -> None:
        file.descriptor = None
        with self.worker.record_operation(Kind.CLOSE, file.target, publishes=True):
            os.close(descriptor)


class BulkWrites(OwnFiles):
    """Overwrites one file at peak rate, 1 MiB a call, and never publishes it."""

    subdirectory = "bulk"
    cell_sizes = (1 << 20,)
    max_cell_count = 6
    max_cells_per_write = 1

    def choose_access_mode(self) -> int:
        return os.O_WRONLY

    def run_step(self) -> None:
        self.write_cells(self.files[0], self.open_file(self.files[0]))


class NewFiles(Workload):
    """Creates a file in every step, and so fills the store."""

    subdirectory = "new"
    file_sizes: tuple[int, ...] = (3901, 47_008, 450_001, 1_500_007)

    def __init__(self, worker: Worker) -> None:
        super().__init__(worker)
        self.file_count = 0

    def run_step(self) -> None:
        size = self.file_sizes[self.file_count % len(self.file_sizes)]
        self.file_count += 1
        target = self.get_target(f"{self.worker.index}-{self.file_count}-{size}")
        self.record_write(Kind.WRITE, target, os.O_WRONLY | os.O_CREAT | os.O_EXCL, size)

    def read_target(self, target: str) -> None:
        self.record_read(Kind.READ, target, get_cell_size(target))


class NewProjections(NewFiles):
    file_sizes = (3_750_000,)


class NewMediumFiles(NewFiles):
    """Fills nodes of 1 GiB evenly, with fewer calls than small files need."""

    file_sizes = (450_001,)


class NewSmallFiles(NewFiles):
    """Fills even small nodes evenly."""

    file_sizes = (3901, 131_101, 262_147)
