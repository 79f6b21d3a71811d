"""Checks that appends are atomic, happen once and keep their real-time order."""

import math
from collections import Counter
from collections.abc import Iterator

from ..history import TORN, ZEROS, Kind, Operation, group_by_target
from .model import Scenario, Violation, Write, collect_writes


def find_defects(read: Operation, writes: list[Write], clock_skew: float) -> Iterator[str]:
    assert read.reads is not None and read.end is not None
    started = {write.operation.writes["0"]: write for write in writes
               if write.start <= read.end + clock_skew}
    published = {token for token, write in started.items()
                 if write.publish_time < read.start - clock_skew}
    tokens = [value for value in read.reads.values() if value not in (TORN, ZEROS)]

    if unknown := set(tokens) - started.keys():
        yield f"the records {sorted(unknown)} were not appended"
        return
    if missing := published.difference(tokens):
        yield f"the records {sorted(missing)} are missing"
    if duplicates := [token for token, count in Counter(tokens).items() if count > 1]:
        yield f"the records {duplicates} occur more than once"
    # An append reserves its range before it writes, so an incomplete one can leave a gap.
    gap_count = len(read.reads) - len(tokens)
    incomplete_count = len(started.keys() - published - set(tokens))
    if gap_count > incomplete_count:
        yield f"{gap_count} records are gaps, but only {incomplete_count} appends are incomplete"
    latest_start = -math.inf
    for token in tokens:
        if started[token].end + clock_skew < latest_start:
            yield f"record {token} follows one whose append began after its own had returned"
        latest_start = max(latest_start, started[token].start)


def check_appends(history: list[Operation], scenario: Scenario) -> Iterator[Violation]:
    appends = (operation for operation in history
               if operation.kind in (Kind.APPEND, Kind.READ_APPENDED))
    for operations in group_by_target(appends).values():
        writes = collect_writes(operations, is_final=False)
        for read in operations:
            if read.reads is not None:
                for message in find_defects(read, writes, scenario.clock_skew_seconds):
                    yield Violation("append", read, message)
