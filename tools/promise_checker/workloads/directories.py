"""Directories as targets, with a cell for each entry."""

import itertools
import os
from collections import Counter
from contextlib import suppress
from pathlib import Path

from ..history import ABSENT, PRESENT, Kind
from ..worker import Worker
from .base import Workload


class Listings(Workload):
    """Each worker creates, renames and removes its own entries in a directory that all list."""

    subdirectory = "listed"
    names_per_worker = 12

    def __init__(self, worker: Worker) -> None:
        super().__init__(worker)
        self.directory = self.get_path(self.subdirectory)
        self.used_names: set[str] = set()
        self.names = [worker.create_token() for _ in range(self.names_per_worker)]

    def list_targets(self) -> list[str]:
        return [self.subdirectory]

    def read_target(self, target: str) -> None:
        with self.worker.record_operation(Kind.LIST, target) as operation:
            operation.reads = {name: PRESENT if count == 1 else f"listed {count} times"
                               for name, count in Counter(os.listdir(self.directory)).items()}

    def run_step(self) -> None:
        if self.worker.random.random() < 0.2:
            self.read_target(self.subdirectory)
            return
        indexes = self.worker.random.sample(range(self.names_per_worker), 2)
        name, new_name = (self.names[index] for index in indexes)
        try:
            if name not in self.used_names:
                self.create_entry(name)
            elif new_name in self.used_names:
                self.remove_entry(name)
            else:
                self.rename_entry(name, new_name)
        except OSError:
            # The outcome is unknown, so a later call on these names could rightly fail.
            for index in indexes:
                self.names[index] = self.worker.create_token()
            raise

    def create_entry(self, name: str) -> None:
        path = self.directory / name
        with self.worker.record_operation(Kind.CREATE_ENTRY, self.subdirectory, {name: PRESENT},
                                          publishes=True):
            match self.worker.random.choice(["file", "directory", "symlink"]):
                case "file":
                    path.touch(exist_ok=False)
                case "directory":
                    path.mkdir()
                case "symlink":
                    path.symlink_to("missing")
        self.used_names.add(name)

    def remove_entry(self, name: str) -> None:
        path = self.directory / name
        with self.worker.record_operation(Kind.REMOVE_ENTRY, self.subdirectory, {name: ABSENT},
                                          publishes=True):
            if path.is_dir():
                path.rmdir()
            else:
                path.unlink()
        self.used_names.remove(name)

    def rename_entry(self, name: str, new_name: str) -> None:
        with self.worker.record_operation(Kind.RENAME_ENTRY, self.subdirectory,
                                          {name: ABSENT, new_name: PRESENT}, publishes=True):
            os.rename(self.directory / name, self.directory / new_name)
        self.used_names.remove(name)
        self.used_names.add(new_name)


class DirectoryMoves(Workload):
    """Each worker moves a directory between parents. A symlink in it holds the cell's value."""

    subdirectory = "moved"
    parents = ("left", "right")

    def __init__(self, worker: Worker) -> None:
        super().__init__(worker)
        self.directory = self.get_path(self.subdirectory)
        self.value = f"directory of worker {worker.index}"
        self.cell: str | None = None

    def set_up(self) -> None:
        for parent in self.parents:
            (self.directory / parent).mkdir(parents=True, exist_ok=True)

    def list_targets(self) -> list[str]:
        return [self.subdirectory]

    def read_target(self, target: str) -> None:
        with self.worker.record_operation(Kind.LIST_MOVED, target) as operation:
            cells = {}
            for cell in [f"{parent}/{name}" for parent in self.parents
                         for name in os.listdir(self.directory / parent)]:
                with suppress(FileNotFoundError):
                    cells[cell] = os.readlink(self.directory / cell / "link")
            operation.reads = cells

    def run_step(self) -> None:
        if self.worker.random.random() < 0.2:
            self.read_target(self.subdirectory)
            return
        old_cell, self.cell = self.cell, None
        if old_cell is None:  # At the start, and after a move with an unknown outcome.
            name = self.worker.create_token()
            self.destinations = itertools.cycle([f"{parent}/{name}" for parent in self.parents])
        new_cell = next(self.destinations)
        writes = {new_cell: self.value} | ({old_cell: ABSENT} if old_cell else {})
        with self.worker.record_operation(Kind.MOVE_DIRECTORY, self.subdirectory, writes,
                                          publishes=True):
            source = self.directory / old_cell if old_cell else self.create_directory()
            source.rename(self.directory / new_cell)
        self.cell = new_cell

    def create_directory(self) -> Path:
        path = self.directory / self.worker.create_token()
        path.mkdir()
        (path / "link").symlink_to(self.value)
        return path
