"""What the checks take and return, and the time bounds of a recorded write."""

import math
from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass

from ..history import Operation
from ..status_samples import StatusSample


@dataclass(frozen=True)
class Fault:
    """A fault of one node, or of its disk or link, between two wall-clock times."""

    node: int
    start: float
    end: float = math.inf
    is_outage: bool = False  # The node's copies are unusable meanwhile, and not merely slow.


@dataclass(frozen=True)
class Scenario:
    """What happened to the store during a recording. No field excuses a wrong answer."""

    crashed_nodes: Collection[int] = ()  # Their operations may fail or never end.
    evicted_nodes: Collection[int] = ()  # Paused or isolated: see `is_error_allowed`.
    allowed_errors: Collection[str] = ()  # The errno names that any node may get.
    clock_skew_seconds: float = 0.0  # The largest difference between the clocks of two nodes.
    faults: Collection[Fault] = ()  # They excuse stalls and evictions, but no error.
    stall_limit_seconds: float | None = None  # For an operation of a healthy node.

    def is_healthy(self, node: int) -> bool:
        return (node not in self.crashed_nodes and node not in self.evicted_nodes
                and all(fault.node != node for fault in self.faults))


@dataclass(frozen=True)
class Violation:
    check: str
    operation: Operation | StatusSample
    message: str

    def __str__(self) -> str:
        return f"{self.check}: {self.operation}: {self.message}"


@dataclass
class Write:
    """A mutation that took effect between `start` and `end`, or perhaps never if `end` is infinite.

    Every read that starts after `publish_time` must reflect it.
    """

    operation: Operation
    start: float
    end: float
    publish_time: float = math.inf


def collect_writes(operations: list[Operation], is_final: bool) -> list[Write]:
    """Returns the writes among one target's operations, as a read-back or a worker must see them.

    A write that failed or never returned may take effect at any later time.
    """
    writes = []
    unpublished: dict[int, list[Write]] = defaultdict(list)
    for operation in operations:
        end = math.inf if operation.end is None or operation.error else operation.end
        if operation.writes and not operation.has_lost_race:
            writes.append(Write(operation, operation.start, end))
            unpublished[operation.worker].append(writes[-1])
        if operation.is_acknowledged and (operation.publishes or is_final):
            for write in unpublished.pop(operation.worker, []):
                write.publish_time = max(write.end, end)
    return writes
