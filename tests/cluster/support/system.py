"""Observes this machine's processes and mounts."""

import contextlib
import functools
import os
import signal
import time
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[3]
BIN_DIRECTORY = REPOSITORY_DIRECTORY / os.environ.get("MAYFLY_BUILD_DIR", "build/release") / "bin"
HOOKS_BIN_DIRECTORY = REPOSITORY_DIRECTORY / "build/hooks/bin"
PRELOAD_PREFIX = (BIN_DIRECTORY / "mayfly", "exec", "--")


def has_test_hooks(bin_directory):
    return b"MAYFLY_TEST_CACHED_MODE" in (bin_directory / "mayfly").read_bytes()


@functools.cache
def find_bin_directory_with_hooks(bin_directory):
    """Returns `bin_directory`, or that of the preset `hooks` if it has the packaged build."""
    return bin_directory if has_test_hooks(bin_directory) else HOOKS_BIN_DIRECTORY


def wait_until(predicate, timeout_seconds=30, poll_seconds=0.02):
    """Returns the first true value of `predicate()`."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()):
        assert time.monotonic() < deadline, f"{predicate} is false after {timeout_seconds} s"
        time.sleep(poll_seconds)
    return value


@contextlib.contextmanager
def pause_process(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        tasks = list(Path(f"/proc/{pid}/task").iterdir())
        wait_until(lambda: all("(stopped)" in (task / "status").read_text() for task in tasks))
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)


def find_processes(directory):
    """Returns {pid: name} of the processes whose arguments name a path below `directory`."""
    processes = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if os.fsencode(f"{directory}/") in Path(f"/proc/{pid}/cmdline").read_bytes():
                processes[int(pid)] = Path(f"/proc/{pid}/comm").read_text().strip()
    return processes


def find_mounts(directory):
    lines = os.fsdecode(Path("/proc/self/mounts").read_bytes()).splitlines()
    mounts = [line.split()[1].replace("\\040", " ") for line in lines]
    return [mount for mount in mounts if mount.startswith(f"{directory}/")]


def signal_processes(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)
