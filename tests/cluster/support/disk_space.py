"""Keeps concurrent tests from filling the file system of their temporary directories."""

import contextlib
import fcntl
import shutil
import subprocess
import time

from .system import find_mounts

# The largest tests, the main jobs, use 6.3 GiB.
MIN_FREE_BYTES = 10 << 30
POLL_INTERVAL_SECONDS = 0.2
# The time in which a test allocates much of its space.
ALLOCATION_SECONDS = 5


def try_lock_exclusively(file):
    with contextlib.suppress(BlockingIOError):
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    return False


@contextlib.contextmanager
def wait_for_disk_space(directory):
    """Delays a test until `directory` has MIN_FREE_BYTES free, or no other test runs.

    All workers must pass the same `directory`. After a shortage, the tests that have waited start
    ALLOCATION_SECONDS apart, since they would otherwise all count on the same free space.
    """
    def has_space():
        return shutil.disk_usage(directory).free >= MIN_FREE_BYTES

    with open(directory / "running.lock", "a") as running_lock:
        if not has_space():
            with open(directory / "waiting.lock", "a") as waiting_lock:
                fcntl.flock(waiting_lock, fcntl.LOCK_EX)
                earliest_start_time = time.monotonic() + ALLOCATION_SECONDS
                while not try_lock_exclusively(running_lock):
                    if has_space() and time.monotonic() >= earliest_start_time:
                        break
                    time.sleep(POLL_INTERVAL_SECONDS)
        fcntl.flock(running_lock, fcntl.LOCK_SH)
        try:
            yield
        finally:
            fcntl.flock(running_lock, fcntl.LOCK_UN)  # A forked child may outlive the test.


def empty_directory(directory):
    """Does nothing if `directory` contains a mount. It stays, so that no test reuses its name."""
    if not find_mounts(directory):
        subprocess.run(["find", directory, "-xdev", "-mindepth", "1", "-delete"], check=False,
                       stderr=subprocess.DEVNULL)
