"""The log format that the recorder writes and the checks read.

Every workload is expressed in one model. A *target*, such as a file or a directory, is a set of
named *cells*, such as byte ranges or entries. An operation writes some cells of one target, or
reads all of them.
"""

import json
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from enum import StrEnum, auto
from pathlib import Path

# Cell values other than the unique tokens that writers store.
ABSENT = "absent"  # The initial value, and that of every cell that a read does not report.
PRESENT = "present"
ZEROS = "zeros"
TORN = "torn"  # Bytes that no single write stored in this cell.


class Kind(StrEnum):
    SET_UP = auto()
    FINISH = auto()
    OPEN = auto()
    WRITE = auto()
    WRITE_MAPPED = auto()
    TRUNCATE = auto()
    FSYNC = auto()
    CLOSE = auto()
    READ = auto()
    APPEND = auto()
    READ_APPENDED = auto()
    CREATE_EXCLUSIVE = auto()
    REPLACE = auto()
    READ_REPLACED = auto()
    HOLD_OPEN = auto()
    READ_UNLINKED = auto()
    READ_TEMPORARY = auto()  # Of a file that this worker has unlinked and kept open.
    WRITE_TEMPORARY = auto()
    UPDATE_LOCKED = auto()
    READ_LOCKED = auto()
    LOCK = auto()
    UPDATE_GUARDED = auto()  # Between a LOCK and an UNLOCK of another file.
    UNLOCK = auto()
    CREATE_ENTRY = auto()
    REMOVE_ENTRY = auto()
    RENAME_ENTRY = auto()
    MOVE_DIRECTORY = auto()
    LIST = auto()
    LIST_MOVED = auto()
    DISCOVER_FILES = auto()


# Only the mixes `lock_files` and `private` have these kinds. The mix `posix` has all others.
NON_POSIX_MIX_KINDS = {Kind.WRITE_TEMPORARY, Kind.LOCK, Kind.UPDATE_GUARDED, Kind.UNLOCK}


@dataclass
class Operation:
    """One system call, or a short sequence of them. Times are wall-clock seconds on `node`."""

    node: int
    worker: int
    sequence: int
    kind: Kind
    target: str
    start: float
    end: float | None = None  # None if the process died or hung in the operation.
    error: str | None = None  # An errno name.
    writes: dict[str, str] = field(default_factory=dict)
    reads: dict[str, str] | None = None
    publishes: bool = False  # Success makes the worker's writes to `target` visible on all nodes.
    is_final: bool = False  # Part of a read-back, which must also see unpublished writes.
    needs_lease: bool = False  # Its file may have no name, so that an eviction frees it.

    @property
    def is_acknowledged(self) -> bool:
        return self.end is not None and self.error is None

    @property
    def has_lost_race(self) -> bool:
        return self.kind == Kind.CREATE_EXCLUSIVE and self.error == "EEXIST"

    def __str__(self) -> str:
        process = "read-back" if self.is_final else "worker"
        return (f"{self.kind} of {self.target} (node {self.node}, {process} {self.worker}, "
                f"operation {self.sequence}, start {self.start:.6f})")


def encode_operation(operation: Operation) -> bytes:
    return json.dumps(vars(operation), separators=(",", ":")).encode() + b"\n"


def load_log(path: Path) -> list[Operation]:
    """Returns the last record of each operation. An incomplete last line is ignored."""
    operations = {}
    for line in path.read_bytes().split(b"\n")[:-1]:
        operation = Operation(**json.loads(line))
        operation.kind = Kind(operation.kind)
        operations[operation.sequence] = operation
    return list(operations.values())


def load_history(log_directory: Path) -> list[Operation]:
    """Merges all logs below `log_directory`, keeping the order of each one's operations."""
    return [operation for path in sorted(log_directory.rglob("*.jsonl"))
            for operation in load_log(path)]


def group_by_target(operations: Iterable[Operation]) -> dict[str, list[Operation]]:
    groups = defaultdict(list)
    for operation in operations:
        groups[operation.target].append(operation)
    return groups
