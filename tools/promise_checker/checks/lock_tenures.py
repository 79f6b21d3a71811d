"""Checks the grace period and the fence, from the operations that take and release a lock."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from ..history import Kind, Operation
from .model import Scenario, Violation

GRACE_PERIOD_SECONDS = 8


@dataclass(frozen=True)
class Tenure:
    """The worker believed that it held the lock from `start` to `end`."""

    lock: Operation
    unlock: Operation
    start: float
    end: float


def collect_tenures(history: list[Operation]) -> list[Tenure]:
    """Returns the tenures that have ended, earliest first."""
    locks: dict[int, Operation] = {}
    tenures = []
    for operation in history:
        if operation.kind == Kind.LOCK:
            locks[operation.worker] = operation
        elif operation.kind == Kind.UNLOCK:
            lock = locks.pop(operation.worker)
            assert lock.end is not None
            tenures.append(Tenure(lock, operation, lock.end, operation.start))
    return sorted(tenures, key=lambda tenure: tenure.start)


def find_overlaps(tenures: list[Tenure], clock_skew: float) -> Iterator[tuple[Tenure, Tenure]]:
    current_tenures: dict[str, list[Tenure]] = defaultdict(list)
    for tenure in tenures:
        target = tenure.lock.target
        current_tenures[target] = [earlier for earlier in current_tenures[target]
                                   if earlier.end > tenure.start + clock_skew]
        for earlier in current_tenures[target]:
            if tenure.end > earlier.start + clock_skew:
                yield earlier, tenure
        current_tenures[target].append(tenure)


def find_unfenced_writes(history: list[Operation], revoked: Tenure, successor: Tenure,
                         clock_skew: float) -> list[Operation]:
    """The workers of a node share a session, so the fence covers all of them."""
    fence_start = max(revoked.start, successor.start + clock_skew)
    return [operation for operation in history
            if operation.node == revoked.lock.node and operation.writes and not operation.error
            and operation.end is not None
            and fence_start < operation.start and operation.end < revoked.end]


def check_tenures(history: list[Operation], scenario: Scenario) -> Iterator[Violation]:
    """Two tenures overlap only if one was revoked after the grace period, and then fenced."""
    skew = scenario.clock_skew_seconds
    tenures = [tenure for tenure in collect_tenures(history)
               if tenure.unlock.is_acknowledged or tenure.lock.node not in scenario.crashed_nodes]
    for first, second in find_overlaps(tenures, skew):
        # A worker that is paused inside its lock call logs the start of its tenure late.
        explanations = [find_unfenced_writes(history, revoked, successor, skew)
                        for revoked, successor in [(first, second), (second, first)]
                        if revoked.lock.node in scenario.evicted_nodes
                        and revoked.lock.start + GRACE_PERIOD_SECONDS <= successor.start + skew]
        if not explanations:
            yield Violation("lock", second.lock, f"{first.lock} still held the lock")
        elif all(explanations):
            for write in explanations[0]:
                yield Violation("fence", write, f"succeeded after the loss of {first.lock.target}")
