"""Checks which operations may fail, and that the record is complete enough to prove anything."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from posixpath import dirname

from ..history import Kind, Operation, group_by_target
from .lock_tenures import GRACE_PERIOD_SECONDS, collect_tenures
from .model import Scenario, Violation

# These depend on an inode that another node may unlink, and so free, during an eviction.
LEASE_DEPENDENT_KINDS = (Kind.HOLD_OPEN, Kind.READ_UNLINKED, Kind.READ_REPLACED)
LOCKING_KINDS = (Kind.UPDATE_LOCKED, Kind.READ_LOCKED)
# Their targets have no name at the end, so no read-back can find them.
UNNAMED_WRITE_KINDS = (Kind.HOLD_OPEN, Kind.WRITE_TEMPORARY)


@dataclass(frozen=True)
class Fence:
    """The workers of a node share a session, so one revoked lock fences all of them."""

    node: int
    start: float
    end: float

    def overlaps(self, operation: Operation) -> bool:
        return operation.start <= self.end and self.start <= (operation.end or math.inf)


def has_crashed(operation: Operation, scenario: Scenario) -> bool:
    """A read-back on a crashed node runs after its restart, and must succeed."""
    return operation.node in scenario.crashed_nodes and not operation.is_final


def find_possible_fences(history: list[Operation]) -> list[Fence]:
    """A lock can be revoked once it is a grace period old, if another node then requests it.

    All workers contend for the locks of `LOCKING_KINDS`, so those need no such request.
    """
    unlocks = {id(tenure.lock): tenure.unlock for tenure in collect_tenures(history)}
    requests = group_by_target(operation for operation in history if operation.kind == Kind.LOCK)
    fences = []
    for lock in history:
        if lock.kind not in (*LOCKING_KINDS, Kind.LOCK):
            continue
        fence = Fence(lock.node, lock.start + GRACE_PERIOD_SECONDS,
                      unlocks.get(id(lock), lock).end or math.inf)
        if fence.start <= fence.end and (lock.kind in LOCKING_KINDS or any(
                request.node != lock.node and fence.overlaps(request)
                for request in requests[lock.target])):
            fences.append(fence)
    return fences


def is_error_allowed(operation: Operation, scenario: Scenario, fences: list[Fence]) -> bool:
    may_be_fenced = any(fence.node == operation.node and fence.overlaps(operation)
                        for fence in fences)
    needs_lease = operation.needs_lease or operation.kind in LEASE_DEPENDENT_KINDS
    has_lost_lease = (operation.node in scenario.evicted_nodes and not operation.is_final
                      and (needs_lease or may_be_fenced) and operation.error == "EIO")
    return (has_lost_lease or operation.has_lost_race or has_crashed(operation, scenario)
            or operation.error in scenario.allowed_errors)


def check_errors(history: list[Operation], scenario: Scenario) -> Iterator[Violation]:
    fences = find_possible_fences(history)
    for operation in history:
        if operation.error and not is_error_allowed(operation, scenario, fences):
            yield Violation("error", operation, f"failed with {operation.error}")


def check_termination(history: list[Operation], scenario: Scenario) -> Iterator[Violation]:
    last_operations = {(operation.worker, operation.is_final): operation for operation in history}
    for operation in last_operations.values():
        if operation.kind != Kind.FINISH and not has_crashed(operation, scenario):
            yield Violation("termination", operation, "the log ends here: the process hung or died")


def check_read_backs(history: list[Operation], scenario: Scenario) -> Iterator[Violation]:
    """Every written target is read back, with the same result on all nodes."""
    unlistable = {operation.target for operation in history
                  if operation.kind == Kind.DISCOVER_FILES and operation.error}
    for target, operations in group_by_target(history).items():
        writes = [operation for operation in operations if operation.writes
                  and operation.kind not in UNNAMED_WRITE_KINDS and not operation.has_lost_race]
        acknowledged = [write for write in writes if write.is_acknowledged]
        read_backs = [operation for operation in operations if operation.is_final]
        if acknowledged and not read_backs and dirname(target) not in unlistable:
            yield Violation("durability", acknowledged[0], "no read-back found the target")
        # A write with an unknown outcome may take effect between two read-backs.
        if len(acknowledged) == len(writes):
            results = [read for read in read_backs if read.reads is not None]
            for read in results[1:]:
                if read.reads != results[0].reads:
                    yield Violation("agreement", read, f"the result differs from {results[0]}")
