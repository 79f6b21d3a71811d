"""The checks of a merged history. journal/promise-check.md maps the promises to them."""

from ..history import Operation
from .appends import check_appends
from .exclusion import check_exclusive_creates, check_locked_updates
from .lock_tenures import check_tenures
from .model import Fault, Scenario, Violation
from .outcomes import check_errors, check_read_backs, check_termination
from .registers import check_registers
from .stalls import check_stalls
from .status import check_samples

__all__ = ["Fault", "Scenario", "Violation", "check_history", "check_samples"]

CHECKS = (check_registers, check_appends, check_exclusive_creates, check_locked_updates,
          check_tenures, check_errors, check_stalls, check_termination, check_read_backs)


def check_history(history: list[Operation], scenario: Scenario) -> list[Violation]:
    """Returns the violations, earliest first. Each worker's operations must be in order."""
    violations = [violation for check in CHECKS for violation in check(history, scenario)]
    return sorted(violations, key=lambda violation: violation.operation.start)
