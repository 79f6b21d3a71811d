"""Runs and observes processes that use the preload library."""

import os
import signal
import subprocess
import threading
from pathlib import Path

from .system import BIN_DIRECTORY, PRELOAD_PREFIX, pause_process

PRELOAD_LIBRARY = str((BIN_DIRECTORY / "../lib/libmayfly_preload.so").resolve())
# Uses the mirror from the first call on.
FAST_PATH_PREFIX = (*PRELOAD_PREFIX, "env", "MAYFLY_FAST_PATHS=always")


def run_test_program(store, command_prefix, program, test_filter="*"):
    """Runs a program whose tests use the fixture of tests/unit/preload/store_fixture.h."""
    directories = {
        "MAYFLY_TEST_DIRECTORY": store.mounts[0],
        "MAYFLY_TEST_PEER_DIRECTORY": store.mounts[1],
    }
    command = [*command_prefix, BIN_DIRECTORY / program, f"--gtest_filter={test_filter}"]
    subprocess.run(command, env=os.environ | directories, check=True, timeout=500)


def count_sessions(pid="self"):
    """Returns the number of shared-memory sessions of a client or a daemon."""
    return Path(f"/proc/{pid}/maps").read_text().count("mayfly-session")


def run_without_daemon(daemon_pid, function, *arguments):
    """Returns the result of the third `function(*arguments)`, which must send no request.

    Call it in a preloaded process, whose working directory is in the store.
    """
    for _ in range(2):
        function(*arguments)
    resumer = threading.Timer(20, os.kill, [daemon_pid, signal.SIGCONT])
    resumer.start()
    assert not os.path.exists("missing")  # The reply comes with the newest lease.
    with pause_process(daemon_pid):
        result = function(*arguments)
        was_paused = "(stopped)" in Path(f"/proc/{daemon_pid}/status").read_text()
    resumer.cancel()
    assert was_paused, "a call has waited for the daemon"
    return result
