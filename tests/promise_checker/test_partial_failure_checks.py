"""The checks of lock tenures, stalls and status samples, each with and without its defect."""

import pytest

from test_checks import make_operation, make_read, make_write, run_check
from tools.promise_checker.checks import Fault, Scenario, check_samples
from tools.promise_checker.checks.exclusion import check_locked_updates
from tools.promise_checker.checks.lock_tenures import check_tenures
from tools.promise_checker.checks.outcomes import check_errors
from tools.promise_checker.checks.registers import check_registers
from tools.promise_checker.checks.stalls import check_stalls
from tools.promise_checker.history import TORN, ZEROS, Kind
from tools.promise_checker.status_samples import StatusSample

MEMORY_LIMIT_BYTES = 1000


def make_tenure(node, request_time, start, end, unlock_error=None):
    return [make_operation(Kind.LOCK, node, request_time, start),
            make_operation(Kind.UNLOCK, node, end, end + 0.1, error=unlock_error)]


@pytest.mark.parametrize("second_start, scenario_fields, expected", [
    (21, {}, []),
    (12, {}, ["lock"]),
    (12, {"evicted_nodes": [0]}, []),
    (7, {"evicted_nodes": [0]}, ["lock"]),
    (12, {"crashed_nodes": [0]}, ["lock"]),
    (19.9, {"clock_skew_seconds": 0.2}, []),
])
def test_lock_is_revoked_only_from_a_silent_node_after_the_grace_period(second_start,
                                                                        scenario_fields, expected):
    history = make_tenure(0, 0, 1, 20) + make_tenure(1, 2, second_start, second_start + 1)
    assert run_check(check_tenures, history, **scenario_fields) == expected


def test_lock_of_a_crashed_daemon_ends_at_once():
    history = make_tenure(0, 0, 1, 20, unlock_error="ENOTCONN") + make_tenure(1, 2, 3, 4)
    assert run_check(check_tenures, history, crashed_nodes=[0]) == []


@pytest.mark.parametrize("lock_end", [1, 12.5], ids=["paused_later", "paused_in_lock_call"])
@pytest.mark.parametrize("node, start, error, expected", [
    (0, 15, None, ["fence"]),
    (0, 15, "EIO", []),
    (0, 11, None, []),
    (0, 21, None, []),
    (2, 15, None, []),
])
def test_revocation_fences_the_session_until_the_unlock(lock_end, node, start, error, expected):
    history = [*make_tenure(0, 0, lock_end, 20), *make_tenure(1, 2, 12, 13),
               make_write("stale", start, start + 0.5, node, error=error)]
    assert run_check(check_tenures, history, evicted_nodes=[0]) == expected


@pytest.mark.parametrize("other_tenure, expected", [
    (make_tenure(1, 2, 12, 13), []),
    (make_tenure(1, 21, 22, 23), ["error"]),
    ([], ["error"]),
])
def test_pause_without_a_conflicting_request_excuses_no_error(other_tenure, expected):
    history = [*make_tenure(0, 0, 1, 20), *other_tenure,
               make_write("a", 15, 16, kind=Kind.UPDATE_GUARDED, error="EIO")]
    assert run_check(check_errors, history, evicted_nodes=[0]) == expected


@pytest.mark.parametrize("final_value, expected", [("b", []), ("stale", ["lock"])])
def test_failed_update_under_a_revoked_lock_file_has_no_effect(final_value, expected):
    history = [make_write("stale", 1, 20, 0, Kind.UPDATE_GUARDED, reads={}, error="EIO"),
               make_write("b", 12, 13, 1, Kind.UPDATE_GUARDED, reads={}),
               make_read([final_value], 25, 26, is_final=True)]
    assert run_check(check_locked_updates, history, evicted_nodes=[0]) == expected


@pytest.mark.parametrize("values, expected", [
    (["new"], []), (["old"], ["visibility"]), ([], ["visibility"]), ([ZEROS], ["visibility"]),
    ([TORN], ["visibility"])])
def test_unnamed_file_outlasts_an_eviction(values, expected):
    history = [make_write("old", 1, 2, kind=Kind.WRITE_TEMPORARY),
               make_write("new", 3, 4, kind=Kind.WRITE_TEMPORARY),
               make_read(values, 30, 31, node=0, kind=Kind.READ_TEMPORARY)]
    assert run_check(check_registers, history, evicted_nodes=[0]) == expected


@pytest.mark.parametrize("kind, node, intervals, fault_starts, violation_count", [
    (Kind.WRITE, 1, [(10, 19)], [11], 0),
    (Kind.WRITE, 1, [(10, 21)], [11], 1),
    (Kind.WRITE, 0, [(10, 60)], [11], 0),
    (Kind.WRITE, 1, [(10, 16), (12, 18)], [11], 0),
    (Kind.WRITE, 1, [(10, 16), (30, 32)], [11], 0),
    (Kind.WRITE, 1, [(10, 16), (30, 36)], [11], 1),
    (Kind.WRITE, 1, [(10, 16), (30, 36)], [11, 31], 0),
    (Kind.WRITE, 1, [(1, 6)], [11], 1),
    (Kind.LOCK, 1, [(10, 27)], [11], 0),
    (Kind.LOCK, 1, [(10, 29)], [11], 1),
])
def test_healthy_node_waits_once_and_within_the_limit(kind, node, intervals, fault_starts,
                                                      violation_count):
    history = [make_operation(kind, node, start, end) for start, end in intervals]
    faults = [Fault(0, start) for start in fault_starts]
    violations = run_check(check_stalls, history, faults=faults, stall_limit_seconds=10)
    assert violations == ["stall"] * violation_count
    assert run_check(check_stalls, history, faults=faults) == []


def make_sample(start, node_states=("ready", "ready"), peak_resident_bytes=1, **status_fields):
    nodes = [{"rank": rank, "state": state, "memory_limit_bytes": MEMORY_LIMIT_BYTES}
             for rank, state in enumerate(node_states)]
    status = {"state": "ready", "evictions": 0, "under_replicated_shards": 0, "nodes": nodes}
    return StatusSample(1, start, start + 0.1, status | status_fields, peak_resident_bytes)


@pytest.mark.parametrize("sample, is_outage, expected", [
    (make_sample(25), True, ["status"]),
    (make_sample(25), False, []),
    (make_sample(15), True, []),
    (make_sample(45), True, []),
    (make_sample(25, state="degraded"), True, []),
    (make_sample(25, ["retired", "ready"]), True, []),
    (make_sample(25, under_replicated_shards=1), False, ["status"]),
    (StatusSample(1, 25, 26, None), False, ["status"]),
    (StatusSample(0, 25, 26, None), False, []),
    (make_sample(25, ["ready", "joining"]), False, ["eviction"]),
    (make_sample(25, evictions=1), False, []),
    (make_sample(25, evictions=2), False, ["eviction"]),
    (make_sample(5, evictions=1), False, ["eviction"]),
    (make_sample(25, peak_resident_bytes=MEMORY_LIMIT_BYTES), False, []),
    (make_sample(25, peak_resident_bytes=MEMORY_LIMIT_BYTES + 1), False, ["memory"]),
])
def test_status_samples_agree_with_the_faults(sample, is_outage, expected):
    scenario = Scenario(faults=[Fault(0, 10, 40, is_outage)])
    assert [violation.check for violation in check_samples([sample], scenario)] == expected
