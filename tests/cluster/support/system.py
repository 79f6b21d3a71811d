"""Observes this machine's processes and mounts."""

import contextlib
import functools
import os
import re
import signal
import time
from itertools import filterfalse
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[3]
BIN_DIRECTORY = REPOSITORY_DIRECTORY / os.environ.get("MAYFLY_BUILD_DIR", "build/release") / "bin"
HOOKS_BIN_DIRECTORY = REPOSITORY_DIRECTORY / "build/hooks/bin"
PRELOAD_PREFIX = (BIN_DIRECTORY / "mayfly", "exec", "--")
# The kernel functions in which a thread waits for a reply from the daemon's own mount, or for a
# lock of such a call. It stops only when that call returns.
OWN_MOUNT_WAIT = re.compile(
    "fuse|request_wait_answer|folio_wait|wait_on_page|rwsem|d_alloc_parallel|d_wait_lookup")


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


def is_thread_stopped(thread_directory):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        status = (thread_directory / "stat").read_text()
        if ") D " in status:
            return bool(OWN_MOUNT_WAIT.search((thread_directory / "wchan").read_text()))
        return ") T " in status
    return True


def stop_process(pid):
    """Sends SIGSTOP, and returns once no thread of `pid` can run its own code."""
    os.kill(pid, signal.SIGSTOP)
    threads = Path(f"/proc/{pid}/task")
    try:
        wait_until(lambda: all(map(is_thread_stopped, threads.iterdir())))
    except AssertionError as error:
        for thread in filterfalse(is_thread_stopped, threads.iterdir()):
            error.add_note(f"{thread} waits in {(thread / 'wchan').read_text()}")
        raise


@contextlib.contextmanager
def pause_process(*pids):
    """Signals all `pids` before it waits for any, so that no daemon evicts another of them."""
    try:
        signal_processes(pids, signal.SIGSTOP)
        for pid in pids:
            stop_process(pid)
        yield
    finally:
        signal_processes(pids, signal.SIGCONT)


def wait_for_kernel_function(pid, pattern):
    """Returns once the thread `pid` sleeps in a kernel function whose name matches `pattern`."""
    wait_until(lambda: re.search(pattern, Path(f"/proc/{pid}/wchan").read_text()))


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
