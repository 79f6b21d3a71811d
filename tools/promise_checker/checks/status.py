"""Checks the samples of `mayfly status`. Each check reports one sample for each node at most."""

from collections.abc import Iterator

from ..status_samples import StatusSample
from .model import Scenario, Violation

DETECTION_SECONDS = 10
# The states of a node that has lost its copies. A loaded node can be `unreachable` for a moment.
REMOVED_STATES = ("joining", "retired", "dead")


def find_false_claims(sample: StatusSample, scenario: Scenario) -> Iterator[str]:
    if sample.status is None:
        if scenario.is_healthy(sample.node):
            yield "the command printed no status"
        return
    if sample.status["state"] != "ready":
        return
    if shard_count := sample.status["under_replicated_shards"]:
        yield f"the store is ready with {shard_count} under-replicated shards"
    for fault in scenario.faults:
        if (fault.is_outage and fault.start + DETECTION_SECONDS < sample.start
                and sample.end < fault.end
                and sample.status["nodes"][fault.node]["state"] == "ready"):
            yield (f"the store and node {fault.node} are ready {sample.start - fault.start:.1f} s "
                   "after the start of that node's outage")


def find_needless_evictions(sample: StatusSample, scenario: Scenario) -> Iterator[str]:
    if sample.status is None:
        return
    for node in sample.status["nodes"]:
        if node["state"] in REMOVED_STATES and scenario.is_healthy(node["rank"]):
            yield f"the healthy node {node['rank']} is {node['state']}"
    fault_count = sum(fault.start <= sample.end for fault in scenario.faults)
    if sample.status["evictions"] > fault_count:
        yield f"{sample.status['evictions']} evictions followed {fault_count} faults"


def find_memory_excess(sample: StatusSample, scenario: Scenario) -> Iterator[str]:
    if sample.status is not None:
        limit_bytes = sample.status["nodes"][sample.node]["memory_limit_bytes"]
        if 0 < limit_bytes < sample.peak_resident_bytes:
            yield f"{sample.peak_resident_bytes} bytes were resident, with --memory {limit_bytes}"


def check_samples(samples: list[StatusSample], scenario: Scenario) -> list[Violation]:
    """`scenario.faults` must list every fault since the bring-up."""
    checks = {"status": find_false_claims, "eviction": find_needless_evictions,
              "memory": find_memory_excess}
    violations: dict[tuple[str, int], Violation] = {}
    for sample in samples:
        for name, find_defects in checks.items():
            for message in find_defects(sample, scenario):
                violations.setdefault((name, sample.node), Violation(name, sample, message))
    return list(violations.values())
