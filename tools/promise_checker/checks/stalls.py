"""Checks that a fault makes the healthy nodes wait once at most, and for a bounded time."""

import math
from collections.abc import Iterator

from ..history import Kind, Operation
from .lock_tenures import GRACE_PERIOD_SECONDS
from .model import Scenario, Violation

# A shorter operation is no stall: the failover after a silent death may take this long.
STALL_THRESHOLD_SECONDS = 3
# These may wait for the lock of a silent node, and so for its grace period.
LOCK_WAITING_KINDS = (Kind.LOCK, Kind.UPDATE_LOCKED, Kind.READ_LOCKED)


def check_stalls(history: list[Operation], scenario: Scenario) -> Iterator[Violation]:
    """Overlapping long operations form one stall, which needs a fault that has caused no other."""
    if scenario.stall_limit_seconds is None:
        return
    unused_fault_starts = sorted(fault.start for fault in scenario.faults)
    stall_end = -math.inf
    for operation in sorted(history, key=lambda operation: operation.start):
        if operation.end is None or not scenario.is_healthy(operation.node):
            continue
        duration = operation.end - operation.start
        may_wait_for_lock = operation.kind in LOCK_WAITING_KINDS
        limit = scenario.stall_limit_seconds + (GRACE_PERIOD_SECONDS if may_wait_for_lock else 0)
        if duration > limit:
            yield Violation("stall", operation, f"took {duration:.1f} s, with a limit of {limit} s")
        if duration <= STALL_THRESHOLD_SECONDS or may_wait_for_lock:
            continue
        if operation.start > stall_end:
            causes = [start for start in unused_fault_starts if start < operation.end]
            if causes:
                unused_fault_starts = unused_fault_starts[len(causes):]
            else:
                yield Violation("stall", operation, f"took {duration:.1f} s without a new fault")
        stall_end = max(stall_end, operation.end)
