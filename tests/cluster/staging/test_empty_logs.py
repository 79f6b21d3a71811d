"""A log that stays empty is complete although a process that has inherited it ends by a signal."""

import sys
from pathlib import Path

import pytest

from support.expected_failures import require_success
from support.staging import read_report

POOL_PROGRAM = Path(__file__).with_name("idle_pool_program.py")


@pytest.mark.parametrize("command", [
    [sys.executable, POOL_PROGRAM],
    ["sh", "-c", "env --default-signal yes | head -n 1"],
], ids=["pool", "pipeline"])
def test_empty_log_is_complete(store, tmp_path, command):
    script = 'cd "$MAYFLY_ROOT"; mkdir out; "$@" 2> out/log'
    store.run_job(2, "--stage-out", "/out", tmp_path / "archive", "--report", tmp_path / "report",
                  "--", "sh", "-ec", script, "sh", *command)
    assert (tmp_path / "archive/log").read_bytes() == b""
    assert "warning" not in read_report(tmp_path / "report")["log"]


def get_exit_code(store, tmp_path, script):
    """Runs `script` in the staged-out directory. The job must succeed or have a partial file."""
    with require_success():
        result = store.run_job(2, "--stage-out", "/", tmp_path / "archive", "--", "env",
                               "--default-signal", "sh", "-ec", f'cd "$MAYFLY_ROOT"; {script}',
                               expected_code=None)
        assert result.returncode in (0, 123), result.stderr
    return result.returncode


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="an inheritor that dies from SIGPIPE marks no empty file")
def test_empty_result_of_a_worker_that_died_from_sigpipe_is_partial(store, tmp_path):
    script = "exec 3> result; sh -c 'kill -PIPE $$' >&3 || true; exec 3>&-"
    assert get_exit_code(store, tmp_path, script) == 123


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="a log looks like the half result of a terminated writer")
@pytest.mark.parametrize("script", [
    "exec 3>> log; (echo line >&3; exec sh -c 'kill -TERM $$') || true; exec 3>&-",
    "sh -c 'exec 2> log; kill -PIPE $$' || true",
], ids=["terminated_worker", "opener_in_a_pipeline"])
def test_log_is_complete_despite_the_signal_of_a_holder(store, tmp_path, script):
    assert get_exit_code(store, tmp_path, script) == 0
