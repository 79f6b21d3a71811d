"""Each check accepts a correct history and rejects one that differs only by the defect."""

import pytest

from tools.promise_checker.checks import Scenario, check_history
from tools.promise_checker.checks.appends import check_appends
from tools.promise_checker.checks.exclusion import check_exclusive_creates, check_locked_updates
from tools.promise_checker.checks.outcomes import check_errors, check_read_backs, check_termination
from tools.promise_checker.checks.registers import check_registers
from tools.promise_checker.history import ABSENT, TORN, ZEROS, Kind, Operation


def make_operation(kind, node, start, end, **fields):
    return Operation(node, node, 0, kind, "directory/file", start, end, **fields)


def make_write(value, start, end, node=0, kind=Kind.WRITE, publishes=True, **fields):
    return make_operation(kind, node, start, end, writes={"0": value}, publishes=publishes,
                          **fields)


def make_read(values, start, end, node=1, kind=Kind.READ, **fields):
    cells = {str(index): value for index, value in enumerate(values)}
    return make_operation(kind, node, start, end, reads=cells, **fields)


def run_check(check, history, **scenario_fields):
    """Returns the names of the violations, which `check_history` must report too."""
    scenario = Scenario(**scenario_fields)
    violations = list(check(history, scenario))
    assert all(violation in check_history(history, scenario) for violation in violations)
    return [violation.check for violation in violations]


@pytest.mark.parametrize("values, start, is_allowed", [
    (["new"], 7, True),
    (["old"], 7, False),
    ([], 7, False),
    ([ZEROS], 7, False),
    ([TORN], 7, False),
    (["unknown"], 7, False),
    (["new", ZEROS], 7, False),
    (["old"], 5, True),
    (["new"], 5, True),
    ([TORN], 5, True),
    ([ZEROS], 5, False),
    ([], 5, False),
    (["new"], 3, False),
    ([ZEROS], 1, False),
    ([], 0, True),
])
def test_read_returns_the_latest_or_a_concurrent_write(values, start, is_allowed):
    history = [make_write("old", 1, 2), make_write("new", 5, 6),
               make_read(values, start, start + 0.5)]
    assert run_check(check_registers, history) == ([] if is_allowed else ["visibility"])


@pytest.mark.parametrize("end, error", [(1.5, "EIO"), (10, None)])
def test_interrupted_extension_may_leave_zeros(end, error):
    history = [make_write("a", 1, end, error=error), make_read([ZEROS], 5, 6)]
    assert run_check(check_registers, history) == []


@pytest.mark.parametrize("closing_node, error, expected", [
    (0, None, ["visibility"]), (0, "EIO", []), (2, None, [])])
def test_only_a_successful_close_by_the_writer_publishes(closing_node, error, expected):
    history = [make_write("a", 1, 2, publishes=False),
               make_operation(Kind.CLOSE, closing_node, 3, 4, publishes=True, error=error),
               make_read([], 5, 6)]
    assert run_check(check_registers, history) == expected


@pytest.mark.parametrize("values, expected", [(["a"], []), ([], ["durability"]),
                                              ([TORN], ["durability"])])
def test_read_back_must_see_an_unclosed_write_of_a_crashed_node(values, expected):
    history = [make_write("a", 1, 2, publishes=False), make_read(values, 5, 6, is_final=True)]
    assert run_check(check_registers, history, crashed_nodes=[0]) == expected


@pytest.mark.parametrize("end, error", [(None, None), (4, "EIO")])
@pytest.mark.parametrize("values, expected", [(["a"], []), (["b"], []), ([], ["visibility"])])
def test_write_with_an_unknown_outcome_is_optional(end, error, values, expected):
    history = [make_write("a", 1, 2), make_write("b", 3, end, error=error), make_read(values, 8, 9)]
    assert run_check(check_registers, history) == expected


def test_removed_cell_must_not_reappear():
    history = [make_write("a", 1, 2), make_write(ABSENT, 3, 4, kind=Kind.TRUNCATE)]
    assert run_check(check_registers, history + [make_read([], 5, 6)]) == []
    assert run_check(check_registers, history + [make_read(["a"], 5, 6)]) == ["visibility"]


def test_clock_skew_excuses_only_reads_within_it():
    history = [make_write("old", 1, 2), make_write("new", 2.1, 2.2), make_read(["old"], 3, 4)]
    assert run_check(check_registers, history, clock_skew_seconds=1) == []
    assert run_check(check_registers, history, clock_skew_seconds=0.5) == ["visibility"]


def test_clock_skew_leaves_writes_of_different_nodes_unordered():
    history = [make_write("a", 1, 2), make_write("b", 2.1, 2.2, node=2), make_read(["a"], 8, 9)]
    assert run_check(check_registers, history, clock_skew_seconds=0.5) == []
    assert run_check(check_registers, history) == ["visibility"]


@pytest.mark.parametrize("first, second, expected", [
    ("old", "new", []), ("new", "old", ["visibility"]), ("old", TORN, ["visibility"])])
def test_replacing_rename_is_atomic(first, second, expected):
    history = [make_write("old", 1, 2, kind=Kind.REPLACE),
               make_write("new", 3, 9, kind=Kind.REPLACE),
               make_read([first], 4, 5, kind=Kind.READ_REPLACED),
               make_read([second], 6, 7, kind=Kind.READ_REPLACED)]
    assert run_check(check_registers, history) == expected


@pytest.mark.parametrize("value, expected", [("old", []), ("new", []), (TORN, ["visibility"])])
def test_no_update_takes_effect_under_a_shared_lock(value, expected):
    history = [make_write("old", 1, 2, kind=Kind.UPDATE_LOCKED),
               make_write("new", 3, 9, kind=Kind.UPDATE_LOCKED),
               make_read([value], 4, 5, kind=Kind.READ_LOCKED)]
    assert run_check(check_registers, history) == expected


@pytest.mark.parametrize("records, is_allowed", [
    (["a", "b"], True),
    (["a", "b", "failed"], True),
    (["a", ZEROS, "b"], True),
    (["a"], False),
    (["b", "a"], False),
    (["a", "b", "b"], False),
    (["a", "b", "unknown"], False),
    (["a", ZEROS, TORN, "b"], False),
    (["a", "failed", ZEROS, "b"], False),
])
def test_appends_occur_once_and_in_order(records, is_allowed):
    history = [make_write("a", 1, 2, kind=Kind.APPEND),
               make_write("failed", 3, 4, kind=Kind.APPEND, error="EIO"),
               make_write("b", 5, 6, node=2, kind=Kind.APPEND),
               make_read(records, 7, 8, kind=Kind.READ_APPENDED)]
    assert run_check(check_appends, history) == ([] if is_allowed else ["append"])


@pytest.mark.parametrize("errors, is_allowed", [
    ([None, "EEXIST"], True),
    (["EIO", "EEXIST"], True),
    (["EIO", None], True),
    ([None, None], False),
    (["EEXIST"], False),
    (["EEXIST", None], False),
])
def test_exclusive_create_has_exactly_one_winner(errors, is_allowed):
    history = [make_write(str(node), 2 * node, 2 * node + 1, node, Kind.CREATE_EXCLUSIVE,
                          error=error) for node, error in enumerate(errors)]
    expected = [] if is_allowed else ["exclusive-create"]
    assert run_check(check_exclusive_creates, history) == expected


@pytest.mark.parametrize("second_read, second_error, final_value, is_allowed", [
    ("a", None, "b", True),
    (ABSENT, None, "a", False),
    (ABSENT, "EIO", "a", True),
    (ABSENT, "EIO", "b", False),
])
def test_locked_updates_form_one_chain(second_read, second_error, final_value, is_allowed):
    history = [
        make_write("a", 1, 3, 0, Kind.UPDATE_LOCKED, reads={}),
        make_write("b", 2, 4, 1, Kind.UPDATE_LOCKED, reads={"0": second_read}, error=second_error),
        make_read([final_value], 5, 6, is_final=True)]
    assert run_check(check_locked_updates, history) == ([] if is_allowed else ["lock"])


@pytest.mark.parametrize("kind, error, is_final, scenario_fields, is_allowed", [
    (Kind.WRITE, "EIO", False, {}, False),
    (Kind.WRITE, "EIO", False, {"crashed_nodes": [0]}, True),
    (Kind.WRITE, "EIO", False, {"crashed_nodes": [1]}, False),
    (Kind.READ, "EIO", True, {"crashed_nodes": [0]}, False),
    (Kind.WRITE, "EIO", False, {"evicted_nodes": [0]}, False),
    (Kind.UPDATE_LOCKED, "EIO", False, {"evicted_nodes": [0]}, False),
    (Kind.READ_UNLINKED, "EIO", False, {"evicted_nodes": [0]}, True),
    (Kind.READ_TEMPORARY, "EIO", False, {"evicted_nodes": [0]}, False),
    (Kind.UPDATE_LOCKED, "EIO", False, {"evicted_nodes": [1]}, False),
    (Kind.READ_UNLINKED, "ESTALE", False, {"evicted_nodes": [0]}, False),
    (Kind.LIST_MOVED, "ESTALE", False, {}, False),
    (Kind.WRITE, "ENOSPC", False, {"allowed_errors": ["ENOSPC"]}, True),
    (Kind.CREATE_ENTRY, "EEXIST", False, {"allowed_errors": ["ENOSPC"]}, False),
])
def test_errors_need_a_cause(kind, error, is_final, scenario_fields, is_allowed):
    history = [make_operation(kind, 0, 1, 2, error=error, is_final=is_final)]
    assert run_check(check_errors, history, **scenario_fields) == ([] if is_allowed else ["error"])


@pytest.mark.parametrize("node, start, end, is_allowed", [
    (0, 10, 11, True),
    (0, 2, 3, False),
    (0, 13, 14, False),
    (1, 10, 11, False),
])
def test_lock_fences_its_node_only_after_the_grace_period(node, start, end, is_allowed):
    history = [make_operation(Kind.UPDATE_LOCKED, 0, 1, 12, error="EIO"),
               make_operation(Kind.WRITE, node, start, end, error="EIO")]
    violations = run_check(check_errors, history, evicted_nodes=[0, 1])
    assert violations == ([] if is_allowed else ["error"])


def test_only_workers_of_crashed_nodes_may_hang():
    hung = [make_write("a", 1, None)]
    assert run_check(check_termination, hung) == ["termination"]
    assert run_check(check_termination, hung, crashed_nodes=[0]) == []
    assert run_check(check_termination, [make_operation(Kind.FINISH, 0, 1, 2)]) == []


def test_read_back_must_find_every_target_unless_its_listing_fails():
    history = [make_write("a", 1, 2)]
    failed_listing = Operation(1, 1, 0, Kind.DISCOVER_FILES, "directory", 3, 4, "EIO")
    assert run_check(check_read_backs, history) == ["durability"]
    assert run_check(check_read_backs, history + [failed_listing]) == []


@pytest.mark.parametrize("second_value, expected", [("a", []), ("b", ["agreement"])])
def test_read_backs_agree_on_the_order_of_concurrent_writes(second_value, expected):
    history = [make_write("a", 1, 3), make_write("b", 2, 4, node=1),
               make_read(["a"], 5, 6, is_final=True),
               make_read([second_value], 5, 6, node=2, is_final=True)]
    assert run_check(check_read_backs, history) == expected
