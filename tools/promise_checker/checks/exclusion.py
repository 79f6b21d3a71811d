"""Checks the mutual exclusion that O_EXCL and file locks provide."""

from collections.abc import Iterator

from ..history import ABSENT, Kind, Operation, group_by_target
from .model import Scenario, Violation


def check_exclusive_creates(history: list[Operation], scenario: Scenario) -> Iterator[Violation]:
    """At most one create of a name succeeds, and EEXIST needs another one that may have."""
    creates = (operation for operation in history if operation.kind == Kind.CREATE_EXCLUSIVE)
    for attempts in group_by_target(creates).values():
        winners = [attempt for attempt in attempts if attempt.is_acknowledged]
        for winner in winners[1:]:
            yield Violation("exclusive-create", winner, f"{winners[0]} succeeded too")
        creator_starts = [attempt.start - scenario.clock_skew_seconds for attempt in attempts
                          if not attempt.has_lost_race]
        for attempt in attempts:
            if (attempt.has_lost_race and attempt.end is not None
                    and all(start > attempt.end for start in creator_starts)):
                yield Violation("exclusive-create", attempt, "EEXIST, but nobody had created it")


def check_locked_updates(history: list[Operation], scenario: Scenario) -> Iterator[Violation]:
    """No two updates that took effect have read the same value."""
    for operations in group_by_target(history).values():
        reads = [(operation, operation.reads.get("0", ABSENT)) for operation in operations
                 if operation.reads is not None]
        observed_values = {value for _, value in reads}
        successors: dict[str, Operation] = {}
        for update, value in reads:
            if update.kind not in (Kind.UPDATE_LOCKED, Kind.UPDATE_GUARDED):
                continue
            has_effect = update.is_acknowledged or update.writes["0"] in observed_values
            if has_effect and successors.setdefault(value, update) is not update:
                yield Violation("lock", update, f"{successors[value]} also replaced {value}")
