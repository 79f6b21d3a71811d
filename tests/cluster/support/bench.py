"""Runs mayfly-bench."""

import json
import os
import subprocess

from .system import BIN_DIRECTORY

BENCH = BIN_DIRECTORY / "mayfly-bench"
TIMEOUT_SECONDS = 400


def run_bench(*arguments, prefix=(), environment=()):
    return subprocess.run(
        [*prefix, BENCH, *arguments],
        env=os.environ | dict(environment),
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )


def parse_report(result):
    """Returns the report of a command with --json, which must have succeeded."""
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)
