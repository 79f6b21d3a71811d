"""Runs and observes processes that use the preload library."""

import contextlib
import ctypes
import mmap
import os
import platform
import re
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
MREMAP_MAYMOVE_FIXED = 3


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


def get_session_address():
    maps = Path("/proc/self/maps").read_text().splitlines()
    return int(next(line for line in maps if "mayfly-session" in line).split("-")[0], 16)


def move_page(source_address, target_address):
    mremap = ctypes.CDLL("libc.so.6").mremap
    mremap.restype = ctypes.c_void_p
    page_size = ctypes.c_size_t(mmap.PAGESIZE)
    assert mremap(ctypes.c_void_p(source_address), page_size, page_size, MREMAP_MAYMOVE_FIXED,
                  ctypes.c_void_p(target_address)) == target_address


@contextlib.contextmanager
def extend_mirrored_lease(min_expiry_ns):
    """Gives this process a copy of the mirror's first page, whose lease never expires.

    The daemon must be paused, and must have published an expiry after `min_expiry_ns`.
    """
    [address] = re.findall(r"^(\w+)-.*mayfly-mirror", Path("/proc/self/maps").read_text(), re.M)
    header_address = int(address, 16)
    pages = mmap.mmap(-1, 2 * mmap.PAGESIZE, mmap.MAP_PRIVATE)
    copy_address = ctypes.addressof(ctypes.c_char.from_buffer(pages))
    saved_address = copy_address + mmap.PAGESIZE
    ctypes.memmove(copy_address, header_address, mmap.PAGESIZE)
    sequence, expiry_ns = LEASE_FORMAT.unpack_from(pages, LEASE_OFFSET)
    assert expiry_ns > min_expiry_ns, "the reply has not published the lease"
    LEASE_FORMAT.pack_into(pages, LEASE_OFFSET, sequence, 2**63 - 1)
    move_page(header_address, saved_address)
    move_page(copy_address, header_address)
    try:
        yield
    finally:
        move_page(header_address, copy_address)
        move_page(saved_address, header_address)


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
