"""A log that stays empty is complete although a process that has inherited it ends by a signal."""

import sys
from pathlib import Path

import pytest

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
