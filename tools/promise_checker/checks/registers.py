"""Checks each cell as a regular register: a read returns the latest write or a concurrent one."""

import itertools
import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator

from ..history import ABSENT, TORN, ZEROS, Kind, Operation, group_by_target
from .model import Scenario, Violation, Write, collect_writes

# Reads that may not see a part of a write, not even of a concurrent one.
ATOMIC_READS = (Kind.READ_REPLACED, Kind.READ_UNLINKED, Kind.READ_TEMPORARY, Kind.UPDATE_LOCKED,
                Kind.READ_LOCKED, Kind.UPDATE_GUARDED)

# A write that returns sooner was not in flight when the lease of its node expired.
MIN_EVICTION_SECONDS = 1


class PrefixMaximum:
    def __init__(self, pairs: Iterable[tuple[float, float]]) -> None:
        sorted_pairs = sorted(pairs)
        self._keys = [key for key, _ in sorted_pairs]
        self._maximums = list(itertools.accumulate((value for _, value in sorted_pairs), max,
                                                   initial=-math.inf))

    def get_maximum(self, key_limit: float) -> float:
        """Returns the largest value of the (key, value) pairs whose key is at most `key_limit`."""
        return self._maximums[bisect_right(self._keys, key_limit)]


class Register:
    """The writes to one cell, indexed so that a read is checked in logarithmic time."""

    def __init__(self, cell: str, writes: list[Write], clock_skew: float) -> None:
        self._read_skew = clock_skew
        self._write_skew = clock_skew if len({write.operation.node for write in writes}) > 1 else 0
        self._start_by_publish_time = PrefixMaximum(
            (write.publish_time, write.start) for write in writes)
        self._publish_time_by_start = PrefixMaximum(
            (write.start, write.publish_time) for write in writes)
        self._interrupted_end_by_start = PrefixMaximum(
            (write.start, write.end) for write in writes
            if write.end - write.start > MIN_EVICTION_SECONDS)
        intervals = defaultdict(list)
        for write in writes:
            intervals[write.operation.writes[cell]].append((write.start, write.end))
        self._end_by_start = {value: PrefixMaximum(pairs) for value, pairs in intervals.items()}

    def is_allowed(self, value: str, read: Operation) -> bool:
        assert read.end is not None
        start, end = read.start - self._read_skew, read.end + self._read_skew
        may_be_partial = (read.kind not in ATOMIC_READS
                          and self._publish_time_by_start.get_maximum(end) >= start)
        if value == TORN:
            return may_be_partial
        # Only an extending write that fails, or whose node is evicted, leaves a hole.
        may_be_hole = may_be_partial and self._interrupted_end_by_start.get_maximum(end) >= start
        if value == ZEROS and may_be_hole and self._is_current(ABSENT, start, end):
            return True
        return self._is_current(value, start, end)

    def _is_current(self, value: str, start: float, end: float) -> bool:
        """Whether a write of `value` began before `end`, and was not replaced before `start`."""
        replaced_before = self._start_by_publish_time.get_maximum(start) - self._write_skew
        if value == ABSENT and replaced_before == -math.inf:
            return True
        return (value in self._end_by_start
                and self._end_by_start[value].get_maximum(end) > replaced_before)


def apply_observations(writes: list[Write], reads: list[Operation]) -> None:
    """An atomic write is complete once a read has returned it, whatever its writer was told."""
    write_by_token = {token: write for write in writes for token in write.operation.writes.values()}
    for read in reads:
        if read.kind in ATOMIC_READS and read.reads and read.end is not None:
            for write in filter(None, map(write_by_token.get, read.reads.values())):
                write.end = min(write.end, read.end)
                write.publish_time = min(write.publish_time, read.end)


def check_target(operations: list[Operation], is_final: bool,
                 clock_skew: float) -> Iterator[Violation]:
    writes = collect_writes(operations, is_final)
    apply_observations(writes, operations)
    writes_by_cell = defaultdict(list)
    for write in writes:
        for cell in write.operation.writes:
            writes_by_cell[cell].append(write)
    registers = {cell: Register(cell, cell_writes, clock_skew)
                 for cell, cell_writes in writes_by_cell.items()}
    for read in operations:
        if read.reads is None or read.is_final != is_final:
            continue
        values = dict.fromkeys(registers, ABSENT) | read.reads
        wrong_values = {cell: value for cell, value in values.items()
                        if cell not in registers or not registers[cell].is_allowed(value, read)}
        if wrong_values:
            yield Violation("durability" if is_final else "visibility", read,
                            f"no latest or concurrent write explains the cells {wrong_values}")


def check_registers(history: list[Operation], scenario: Scenario) -> Iterator[Violation]:
    """Workers see every published write (P2), and a read-back every acknowledged one (P1)."""
    positional = (operation for operation in history
                  if operation.kind not in (Kind.APPEND, Kind.READ_APPENDED))
    for operations in group_by_target(positional).values():
        for is_final in (False, True):
            yield from check_target(operations, is_final, scenario.clock_skew_seconds)
