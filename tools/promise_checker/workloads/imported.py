"""Workloads on files that an overlapped stage-in is still copying."""

import os

from ..cells import encode_cell
from ..history import PRESENT, Kind
from ..worker import Worker
from .directories import Listings
from .own_files import ENTRY_CELL, OwnFiles


class ImportedFiles(OwnFiles):
    """Every file exists in full from the start. The larger ones have several chunks."""

    subdirectory = "imported"
    cell_sizes = tuple(size + index for index in range(8) for size in (3901, 47_008, 600_011))

    def __init__(self, worker: Worker) -> None:
        super().__init__(worker)
        for file in self.files:
            file.cell_count = self.max_cell_count

    def create_input(self) -> None:
        tokens = {str(index): f"input.{index}" for index in range(self.max_cell_count)}
        for file in self.files:
            with self.worker.record_operation(Kind.WRITE, file.target,
                                              tokens | {ENTRY_CELL: PRESENT}, publishes=True):
                self.get_path(file.target).write_bytes(b"".join(
                    encode_cell(file.target, token, file.cell_size) for token in tokens.values()))


class ImportedListings(Listings):
    """Most of the names exist from the start."""

    subdirectory = "imported-names"
    names_per_worker = 100

    def __init__(self, worker: Worker) -> None:
        super().__init__(worker)
        self.used_names.update(self.names[:self.names_per_worker * 2 // 3])

    def create_input(self) -> None:
        with self.worker.record_operation(Kind.CREATE_ENTRY, self.subdirectory,
                                          dict.fromkeys(self.used_names, PRESENT), publishes=True):
            for name in self.used_names:
                (self.directory / name).write_bytes(os.fsencode(name))
