"""Daemons whose client and server run at the same time, whatever the machine's core count."""

import shlex

import pytest

from support.bench import parse_report, run_bench
from support.system import PRELOAD_PREFIX

pytestmark = pytest.mark.sanitizer


@pytest.mark.parametrize("thread_count", [2, 4])
def test_concurrent_calls_are_correct_through_a_failover(start_store, thread_count):
    """The benchmark checks every byte. The files exceed the RAM tier."""
    store = start_store(3, f"--threads={thread_count}", "--memory=128M")
    kill_command = shlex.join(["kill", "-KILL", str(store.get_node(2)["pid"])])
    report = parse_report(run_bench(
        "operations", "--json", "--suites=empty,small,large,shared", "--processes=8",
        "--empty-files=40", "--small-files=40", "--large-size=12M", "--shared-records=40",
        "--midpoint-phase=write-small", f"--midpoint-command={kill_command}",
        *store.mounts[:2], prefix=PRELOAD_PREFIX))
    assert "read-small" in [phase["name"] for phase in report["phases"]]
    assert store.get_status()["evictions"] == 1
