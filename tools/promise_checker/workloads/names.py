"""Races for file names, and files that outlive their names."""

import os
import time
from contextlib import suppress
from io import FileIO

from ..cells import decode_cell, encode_cell
from ..history import Kind
from ..worker import Worker
from .base import Workload


class ExclusiveCreates(Workload):
    """O_EXCL on a name that is derived from the clock, so that workers race for it."""

    subdirectory = "exclusive"
    file_size = 100
    names_per_second = 20

    def read_target(self, target: str) -> None:
        self.record_read(Kind.READ, target, self.file_size)

    def run_step(self) -> None:
        target = self.get_target(int(time.time() * self.names_per_second))
        with suppress(FileExistsError):
            self.record_write(Kind.CREATE_EXCLUSIVE, target, os.O_WRONLY | os.O_CREAT | os.O_EXCL,
                              self.file_size)


class ReplacingRenames(Workload):
    """Writes a temporary file and renames it over one of a few names, as zarr does."""

    subdirectory = "replaced"
    file_size = 20_011
    name_count = 8

    def list_targets(self) -> list[str]:
        return [self.get_target(index) for index in range(self.name_count)]

    def read_target(self, target: str) -> None:
        self.record_read(Kind.READ_REPLACED, target, self.file_size)

    def run_step(self) -> None:
        target = self.get_target(self.worker.choose_skewed_index(self.name_count))
        if self.worker.random.random() < 0.5:
            self.read_target(target)
        else:
            self.replace_file(target)

    def replace_file(self, target: str) -> None:
        token = self.worker.create_token()
        temporary_path = self.get_path(f"{target}.{token}.partial")
        with self.worker.record_operation(Kind.REPLACE, target, {"0": token}, publishes=True):
            temporary_path.write_bytes(encode_cell(target, token, self.file_size))
            temporary_path.rename(self.get_path(target))


class UnlinkedFiles(ReplacingRenames):
    """Keeps a file open while this worker unlinks it or any worker replaces it, then reads it.

    The descriptor is a target of its own, whose one write is what the file held at the open.
    """

    subdirectory = "unlinked"
    name_count = 1

    def __init__(self, worker: Worker) -> None:
        super().__init__(worker)
        self.shared_target = self.get_target(0)
        self.held_target = self.get_target(f"descriptor-{worker.index}")
        self.file: FileIO | None = None
        self.is_temporary = False

    def run_step(self) -> None:
        file, self.file = self.file, None
        if file is not None:
            kind = Kind.READ_TEMPORARY if self.is_temporary else Kind.READ_UNLINKED
            with self.worker.record_operation(kind, self.held_target) as operation, file:
                operation.reads = self.read_uncached(file)
        self.replace_file(self.shared_target)
        with self.worker.record_operation(Kind.HOLD_OPEN, self.held_target,
                                          publishes=True) as operation:
            self.is_temporary = self.worker.random.random() < 0.5
            file = (self.open_unlinked_file() if self.is_temporary
                    else FileIO(self.get_path(self.shared_target)))
            operation.writes = self.read_uncached(file)
        self.file = file

    def open_unlinked_file(self) -> FileIO:
        token = self.worker.create_token()
        path = self.get_path(self.get_target(token))
        path.write_bytes(encode_cell(self.shared_target, token, self.file_size))
        file = FileIO(path)
        path.unlink()
        return file

    def read_uncached(self, file: FileIO) -> dict[str, str]:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        data = os.pread(file.fileno(), self.file_size, 0)
        return {"0": decode_cell(self.shared_target, data, self.file_size)}
