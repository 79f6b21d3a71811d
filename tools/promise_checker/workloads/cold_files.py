"""A working set that exceeds the memory of a small node, so that calls depend on the disks."""

import itertools
import os

from ..history import Kind
from ..worker import Worker
from .base import Workload


class ColdFiles(Workload):
    """Each worker overwrites its least recently written file, or reads any file of any worker."""

    subdirectory = "cold"
    files_per_worker = 128
    file_size = 500_009

    def __init__(self, worker: Worker) -> None:
        super().__init__(worker)
        self.file_indexes = itertools.cycle(range(self.files_per_worker))

    def read_target(self, target: str) -> None:
        self.record_read(Kind.READ, target, self.file_size)

    def run_step(self) -> None:
        if self.worker.random.random() < 0.5:
            worker_index = self.worker.random.randrange(self.worker.worker_count)
            file_index = self.worker.random.randrange(self.files_per_worker)
            self.read_target(self.get_target(f"{worker_index}-{file_index}"))
        else:
            target = self.get_target(f"{self.worker.index}-{next(self.file_indexes)}")
            self.record_write(Kind.WRITE, target, os.O_WRONLY | os.O_CREAT, self.file_size)
