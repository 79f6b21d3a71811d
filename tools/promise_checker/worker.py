"""The identity, random generator and log of one recording process."""

import errno
import itertools
import random
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

from .history import Kind, Operation, encode_operation


@dataclass(frozen=True)
class RecorderOptions:
    """All nodes, and the read-back, must agree on the fields after `node`."""

    directory: Path
    log_directory: Path
    s3_environment_path: Path | None
    node: int
    node_count: int
    workers_per_node: int
    seed: int
    mix: str


class Worker:
    def __init__(self, options: RecorderOptions, local_index: int, log: BinaryIO,
                 is_final: bool) -> None:
        self.directory = options.directory
        self.s3_environment_path = options.s3_environment_path
        self.index = options.node * options.workers_per_node + local_index
        self.workers_per_node = options.workers_per_node
        self.worker_count = options.node_count * options.workers_per_node
        self.random = random.Random(f"{options.seed} {self.index}")
        self._node = options.node
        self._log = log
        self._is_final = is_final
        self._sequence_numbers = itertools.count()
        self._token_numbers = itertools.count()

    def create_token(self) -> str:
        """Returns a cell value that no other write uses."""
        return f"{self.index}.{next(self._token_numbers)}"

    def choose_skewed_index(self, count: int) -> int:
        """Draws an index below `count` from a Zipf distribution."""
        return self.random.choices(range(count), [1 / (rank + 1) for rank in range(count)])[0]

    @contextmanager
    def record_operation(self, kind: Kind, target: str, writes: dict[str, str] | None = None,
                         publishes: bool = False) -> Iterator[Operation]:
        """Logs the body before it starts and after it ends. An OSError is logged and raised."""
        operation = Operation(self._node, self.index, next(self._sequence_numbers), kind, target,
                              time.time(), writes=writes or {}, publishes=publishes,
                              is_final=self._is_final)
        self._log.write(encode_operation(operation))
        try:
            yield operation
        except OSError as error:
            operation.error = errno.errorcode[error.errno]
            self._log_completion(operation)
            raise
        self._log_completion(operation)

    def _log_completion(self, operation: Operation) -> None:
        operation.end = time.time()
        self._log.write(encode_operation(operation))
