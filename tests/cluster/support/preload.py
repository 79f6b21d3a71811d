"""Runs and observes processes that use the preload library."""

import os
import subprocess
from pathlib import Path

from .system import BIN_DIRECTORY

PRELOAD_LIBRARY = str((BIN_DIRECTORY / "../lib/libmayfly_preload.so").resolve())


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
