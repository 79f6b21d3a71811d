"""The interface of a workload, and the file operations that workloads share."""

import os
from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from ..cells import decode_cells, encode_cell
from ..history import Kind
from ..worker import Worker


@contextmanager
def open_descriptor(path: Path, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o644)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def write_fully(descriptor: int, data: bytes, offset: int) -> None:
    written = 0
    while written < len(data):
        written += os.pwrite(descriptor, memoryview(data)[written:], offset + written)


class Workload(ABC):
    """One access pattern. Workers coordinate through nothing but the store and the clock.

    Outside `set_up`, every system call must be inside `Worker.record_operation`.
    """

    subdirectory: str

    def __init__(self, worker: Worker) -> None:
        self.worker = worker

    def set_up(self) -> None:
        """Creates what the steps need, while other workers may be doing the same, or steps."""
        self.get_path(self.subdirectory).mkdir(parents=True, exist_ok=True)

    def create_input(self) -> None:
        """Records the creation, outside the store, of the files that a stage-in must provide."""

    @abstractmethod
    def run_step(self) -> None:
        """Runs a few operations. After an OSError, further steps must still be possible."""

    @abstractmethod
    def read_target(self, target: str) -> None:
        """Records a read of all cells of `target`."""

    def list_targets(self) -> list[str]:
        """Returns the targets of all workers: by default, the files in `subdirectory`."""
        targets = []
        with suppress(OSError), self.worker.record_operation(Kind.DISCOVER_FILES,
                                                             self.subdirectory):
            for entry in os.scandir(self.get_path(self.subdirectory)):
                targets.append(self.get_target(entry.name))
        return targets

    def get_target(self, name: str | int) -> str:
        return f"{self.subdirectory}/{name}"

    def get_path(self, target: str) -> Path:
        return self.worker.directory / target

    def read_cells(self, target: str, cell_size: int) -> dict[str, str] | None:
        """Reads to the end of the file or to the size from `stat`. Returns None for ENOENT."""
        path = self.get_path(target)
        try:
            size = path.stat().st_size if self.worker.random.random() < 0.5 else -1
            with open(path, "rb") as file:
                return decode_cells(target, file.read(size), cell_size)
        except FileNotFoundError:
            return None

    def record_read(self, kind: Kind, target: str, cell_size: int) -> None:
        with self.worker.record_operation(kind, target) as operation:
            operation.reads = self.read_cells(target, cell_size) or {}

    def record_write(self, kind: Kind, target: str, flags: int, cell_size: int,
                     cell_index: int = 0) -> None:
        """Opens `target` with `flags`, writes one cell and closes it."""
        token = self.worker.create_token()
        data = encode_cell(target, token, cell_size)
        with (self.worker.record_operation(kind, target, {str(cell_index): token}, publishes=True),
              open_descriptor(self.get_path(target), flags) as descriptor):
            write_fully(descriptor, data, cell_index * cell_size)
