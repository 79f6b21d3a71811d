"""Unnamed files that outlast faults."""

import os
import tempfile
from contextlib import suppress
from typing import IO

from ..cells import decode_cells, encode_cell
from ..history import Kind
from ..worker import Worker
from .base import Workload, write_fully


class TemporaryFiles(Workload):
    """Each worker always has one unnamed file of two chunks, which it overwrites and reads."""

    subdirectory = "temporary"
    cell_size = 1_000_003
    cell_count = 5
    replacement_probability = 0.02

    def __init__(self, worker: Worker) -> None:
        super().__init__(worker)
        self.file: IO[bytes] | None = None
        self.target = ""

    def list_targets(self) -> list[str]:
        return []

    def read_target(self, target: str) -> None:
        assert self.file is not None
        with self.worker.record_operation(Kind.READ_TEMPORARY, target) as operation:
            os.posix_fadvise(self.file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            data = b""  # A read that the daemon's death cuts short fails only at the next call.
            while part := os.pread(self.file.fileno(), self.cell_count * self.cell_size, len(data)):
                data += part
            operation.reads = decode_cells(target, data, self.cell_size)

    def run_step(self) -> None:
        try:
            if self.file is None or self.worker.random.random() < self.replacement_probability:
                self.replace_file()
            elif self.worker.random.random() < 0.3:
                self.read_target(self.target)
            else:
                self.write_cell(self.worker.random.randrange(self.cell_count))
        except OSError:  # A failed write may be partial, so the file is not read again.
            with suppress(OSError):
                self.close_file()
            raise

    def replace_file(self) -> None:
        self.close_file()
        self.target = self.get_target(self.worker.create_token())
        with self.worker.record_operation(Kind.OPEN, self.target):
            self.file = tempfile.TemporaryFile(buffering=0, dir=self.get_path(self.subdirectory))
        for cell_index in range(self.cell_count):
            self.write_cell(cell_index)

    def close_file(self) -> None:
        file, self.file = self.file, None
        if file is not None:
            with self.worker.record_operation(Kind.CLOSE, self.target):
                file.close()

    def write_cell(self, cell_index: int) -> None:
        assert self.file is not None
        token = self.worker.create_token()
        data = encode_cell(self.target, token, self.cell_size)
        # The writer is the only reader, so it must see the write even without the fsync.
        with self.worker.record_operation(Kind.WRITE_TEMPORARY, self.target,
                                          {str(cell_index): token}, publishes=True):
            write_fully(self.file.fileno(), data, cell_index * self.cell_size)
            if self.worker.random.random() < 0.5:
                os.fsync(self.file.fileno())
