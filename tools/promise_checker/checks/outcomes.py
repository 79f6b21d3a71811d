"""Checks which operations may fail, and that the record is complete enough to prove anything."""

import math
from collections.abc import Iterator
from posixpath import dirname

from ..history import Kind, Operation, group_by_target
from .model import Scenario, Violation

# These depend on an inode that another node may unlink, and so free, during an eviction.
LEASE_DEPENDENT_KINDS = (Kind.HOLD_OPEN, Kind.READ_UNLINKED, Kind.READ_REPLACED)
LOCKING_KINDS = (Kind.UPDATE_LOCKED, Kind.READ_LOCKED)
GRACE_PERIOD_SECONDS = 8


def has_crashed(operation: Operation, scenario: Scenario) -> bool:
    """A read-back on a crashed node runs after its restart, and must succeed."""
    return operation.node in scenario.crashed_nodes and not operation.is_final


def find_revocable_locks(history: list[Operation]) -> list[Operation]:
    """Returns the operations that may have held a lock for a whole grace period."""
    return [operation for operation in history if operation.kind in LOCKING_KINDS
            and (operation.end or math.inf) - operation.start >= GRACE_PERIOD_SECONDS]


def is_error_allowed(operation: Operation, scenario: Scenario,
                     revocable_locks: list[Operation]) -> bool:
    """The workers of a node share a session, so one revoked lock fences all of them."""
    may_be_fenced = any(lock.node == operation.node and operation.start <= (lock.end or math.inf)
                        and lock.start + GRACE_PERIOD_SECONDS <= (operation.end or math.inf)
                        for lock in revocable_locks)
    needs_lease = operation.needs_lease or operation.kind in LEASE_DEPENDENT_KINDS
    has_lost_lease = (operation.node in scenario.evicted_nodes and not operation.is_final
                      and (needs_lease or may_be_fenced) and operation.error == "EIO")
    return (has_lost_lease or operation.has_lost_race or has_crashed(operation, scenario)
            or operation.error in scenario.allowed_errors)


def check_errors(history: list[Operation], scenario: Scenario) -> Iterator[Violation]:
    revocable_locks = find_revocable_locks(history)
    for operation in history:
        if operation.error and not is_error_allowed(operation, scenario, revocable_locks):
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
                  and operation.kind != Kind.HOLD_OPEN and not operation.has_lost_race]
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
