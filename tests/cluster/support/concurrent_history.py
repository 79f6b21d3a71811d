"""Checks concurrent observations of the store against the states of a local directory.

Steps run one after another, in the store and in the local directory. An observation must agree
with a state between the last step that had to be visible when it began, and the last step that had
begun when it ended. Each byte and each name may come from a different one of those states.
"""

import bisect
import os
from dataclasses import dataclass, replace

from .concurrent_operations import DATA_NAME, VERSION_NAME, encode_runs

DIRECTORY_TIME_DELAY_SECONDS = 1


@dataclass(frozen=True)
class State:
    size: int
    link_count: int
    runs: list
    names: frozenset
    version: str

    def pad_with_zeros(self, size):
        if size <= self.size:
            return self
        return replace(self, size=size, runs=[*self.runs, (self.size, size, 0)])


def read_state(directory):
    status = os.stat(directory / DATA_NAME)
    runs = encode_runs((directory / DATA_NAME).read_bytes())
    version = (directory / VERSION_NAME).read_text()
    return State(status.st_size, status.st_nlink, runs, frozenset(os.listdir(directory)), version)


@dataclass
class Step:
    """Calls that run concurrently, and whose result does not depend on their order."""

    description: str
    begin_time: float
    end_time: float
    state: State
    is_published: bool = True  # Every write up to this step is closed or synced.
    exposes_holes: bool = False  # One call can extend the file past the range of another.
    entry_change_rank: int | None = None  # The node that has changed an entry of the directory.


def find_unexplained_run(runs, states):
    """Returns a part of `runs` whose value none of `states` has at that offset, or None."""
    for begin, end, value in runs:
        covered_end = begin
        candidates = [run for state in states for run in state.runs if run[2] == value]
        for candidate_begin, candidate_end, _ in sorted(candidates):
            if candidate_begin <= covered_end:
                covered_end = max(covered_end, candidate_end)
        if covered_end < end:
            return covered_end, end, value
    return None


def is_possible(key, value, states):
    """Returns whether the property `key` of an observation can have `value` in `states`."""
    sizes = [state.size for state in states]
    match key:
        case "size":
            return min(sizes) <= value <= max(sizes)
        case "short_read_end" | "short_mapping_end":
            return min(sizes) <= value
        case "read_runs" | "mapped_runs":
            return not find_unexplained_run(value, states)
        case "present_names":
            return all(any(name in state.names for state in states) for name in value)
        case "absent_names":
            return all(any(name not in state.names for state in states) for name in value)
        case "link_count" | "version":
            return any(getattr(state, key) == value for state in states)
    return False


class History:
    def __init__(self, steps):
        self._steps = steps
        self._begin_times = [step.begin_time for step in steps]
        self._end_times = [step.end_time for step in steps]

    def find_violations(self, observations, rank, is_on_writing_node):
        """`observations` are those of one process on the node `rank`."""
        violations = []
        directory_mtimes = []  # Pairs of an observation's end time and the mtime that it returned.
        for observation in observations:
            for key, value in observation.result.items():
                if key.endswith("directory_mtime"):
                    problem = self._check_directory_mtime(observation, key, rank, directory_mtimes)
                    directory_mtimes.append((observation.end_time, value))
                else:
                    problem = self._check_property(observation, key, is_on_writing_node)
                if problem:
                    violations.append(f"{observation.method} on node {rank}: {key} {problem}")
        return violations

    def _check_property(self, observation, key, is_on_writing_node):
        # These are the relaxations of docs/semantics.md.
        is_mapped = key in ("mapped_runs", "short_mapping_end")
        is_close_to_open = is_mapped or (key == "size" and is_on_writing_node)

        first_index = bisect.bisect(self._end_times, observation.begin_time) - 1
        while is_close_to_open and not self._steps[first_index].is_published:
            first_index -= 1
        steps = self._steps[first_index:bisect.bisect(self._begin_times, observation.end_time)]
        states = [step.state for step in steps] + [
            previous.state.pad_with_zeros(step.state.size)
            for previous, step in zip(steps, steps[1:])
            if step.exposes_holes
        ]
        if key == "mapped_runs":
            states += [
                step.state.pad_with_zeros(max(state.size for state in states))
                for previous, step in zip(steps, steps[1:])
                if step.state.size < previous.state.size
            ]
        value = observation.result[key]
        if is_possible(key, value, states):
            return None
        if key.endswith("runs"):
            value = find_unexplained_run(value, states)
        context = "".join(f"\n    {step.description} -> size {step.state.size}" for step in steps)
        return f"is {value} during{context}"

    def _check_directory_mtime(self, observation, key, rank, earlier_mtimes):
        """The mtime must differ from the last one that was seen before a visible change began."""
        remote_delay = 0 if key == "opened_directory_mtime" else DIRECTORY_TIME_DELAY_SECONDS
        for step in reversed(self._steps[:bisect.bisect(self._end_times, observation.begin_time)]):
            delay = 0 if step.entry_change_rank == rank else remote_delay
            if step.entry_change_rank is None or step.end_time + delay > observation.begin_time:
                continue
            earlier_count = bisect.bisect(earlier_mtimes, (step.begin_time,))
            if earlier_count and observation.result[key] == earlier_mtimes[earlier_count - 1][1]:
                age = observation.begin_time - step.end_time
                return f"is unchanged {age:.3f} s after {step.description}"
            break
        return None
