"""Runs and observes processes that use the preload library."""

import contextlib
import ctypes
import mmap
import os
import platform
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

from .system import BIN_DIRECTORY, PRELOAD_PREFIX, pause_process

PRELOAD_LIBRARY = str((BIN_DIRECTORY / "../lib/libmayfly_preload.so").resolve())
# Uses the mirror from the first call on.
FAST_PATH_PREFIX = (*PRELOAD_PREFIX, "env", "MAYFLY_FAST_PATHS=always")

# The position of `MirrorHeader::lease`, which follows a `pthread_mutex_t`, and its sequence number
# and expiry in nanoseconds.
LEASE_OFFSET = 48 if platform.machine() == "aarch64" else 40
LEASE_FORMAT = struct.Struct("Qq")
MREMAP_MAYMOVE, MREMAP_FIXED = 1, 2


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


def get_region_address(name):
    maps = Path("/proc/self/maps").read_text().splitlines()
    return int(next(line for line in maps if name in line).split("-")[0], 16)


def remap_page(address, old_size, flags, target_address=None):
    """Calls libc's `mremap` directly. An `old_size` of 0 duplicates a shared mapping."""
    mremap = ctypes.CDLL("libc.so.6").mremap
    mremap.restype = ctypes.c_ssize_t
    result = mremap(ctypes.c_void_p(address), ctypes.c_size_t(old_size),
                    ctypes.c_size_t(mmap.PAGESIZE), flags, ctypes.c_void_p(target_address))
    assert result != -1
    return result


@contextlib.contextmanager
def extend_mirrored_lease(min_expiry_ns):
    """Gives this process a copy of the mirror's first page, whose lease never expires.

    The daemon must be paused, and must have published an expiry after `min_expiry_ns`.
    """
    address = get_region_address("mayfly-mirror")
    with mmap.mmap(-1, mmap.PAGESIZE, mmap.MAP_SHARED) as copy:
        copy.write(ctypes.string_at(address, mmap.PAGESIZE))
        sequence, expiry_ns = LEASE_FORMAT.unpack_from(copy, LEASE_OFFSET)
        assert expiry_ns > min_expiry_ns, "the reply has not published the lease"
        LEASE_FORMAT.pack_into(copy, LEASE_OFFSET, sequence, 2**63 - 1)
        saved_address = remap_page(address, 0, MREMAP_MAYMOVE)
        copy_address = ctypes.addressof(ctypes.c_char.from_buffer(copy))
        remap_page(copy_address, 0, MREMAP_MAYMOVE | MREMAP_FIXED, address)
    try:
        yield
    finally:
        remap_page(saved_address, mmap.PAGESIZE, MREMAP_MAYMOVE | MREMAP_FIXED, address)


def run_without_daemon(daemon_pid, function, *arguments):
    """Returns the result of the third `function(*arguments)`, which must send no request.

    Call it in a preloaded process, whose working directory is in the store. The result does not
    depend on whether the call ends within the daemon's lease.
    """
    for _ in range(2):
        function(*arguments)
    request_time_ns = time.clock_gettime_ns(time.CLOCK_BOOTTIME)
    assert not os.path.exists("missing")  # The reply comes with the newest lease.
    with pause_process(daemon_pid), extend_mirrored_lease(request_time_ns):
        resumer = threading.Timer(60, os.kill, [daemon_pid, signal.SIGCONT])
        resumer.start()
        try:
            result = function(*arguments)
            was_paused = "(stopped)" in Path(f"/proc/{daemon_pid}/status").read_text()
        finally:
            resumer.cancel()
    assert was_paused, "a call has waited for the daemon"
    return result
