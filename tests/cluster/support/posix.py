"""Helpers for tests that make system calls on mounts."""

import contextlib
import ctypes
import mmap
import os
import struct
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

KERNEL_VERSION = tuple(map(int, os.uname().release.split(".")[:2]))
KIB = 1024
MIB = 1024 * KIB

# The modes of `fallocate`.
KEEP_SIZE, PUNCH_HOLE, COLLAPSE_RANGE, ZERO_RANGE = 0x01, 0x02, 0x08, 0x10
RWF_NOAPPEND = 0x20

# The daemons' environment for each mode of the page cache.
CACHED_MODE = {"MAYFLY_TEST_CACHED_MODE": "1"}
CACHE_MODES = {"page_cache": CACHED_MODE, "direct_reads": {"MAYFLY_FUSE_DIRECT_READS": "1"}}


@contextlib.contextmanager
def open_descriptor(path, flags, mode=0o644):
    descriptor = os.open(path, flags, mode)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def allocate_range(descriptor, mode, offset, length):
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.fallocate(descriptor, mode, ctypes.c_long(offset), ctypes.c_long(length)) != 0:
        raise OSError(ctypes.get_errno(), "fallocate failed")


def map_file(path, access=mmap.ACCESS_WRITE):
    flags = os.O_RDWR if access == mmap.ACCESS_WRITE else os.O_RDONLY
    with open_descriptor(path, flags) as descriptor:
        return mmap.mmap(descriptor, 0, access=access)


def map_beyond_end(descriptor, length, protection=mmap.PROT_READ | mmap.PROT_WRITE):
    """Returns an address. `mmap.mmap` refuses a length beyond the file's size."""
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    return libc.mmap(None, ctypes.c_size_t(length), protection, mmap.MAP_SHARED, descriptor, None)


def make_unreadable(buffer):
    address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(buffer)))
    assert ctypes.CDLL(None).mprotect(address, ctypes.c_size_t(len(buffer)), 0) == 0


def send_contents(descriptor):
    """Returns the first MiB of a file as `sendfile` delivers it, which makes no size query."""
    with open(os.memfd_create("sent"), "rb") as output:
        os.sendfile(output.fileno(), descriptor, 0, MIB)
        output.seek(0)
        return output.read()


def uses_direct_reads(unused_path):
    """Returns whether `read` bypasses the page cache on the mount of `unused_path`."""
    unused_path.write_bytes(b"x")
    with map_file(unused_path) as mapping:
        # The empty environment has no preload library.
        subprocess.run(["/bin/dd", f"if={unused_path}"], env={}, capture_output=True, check=True)
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
        residency = ctypes.c_ubyte()
        assert ctypes.CDLL(None).mincore(address, ctypes.c_size_t(1), ctypes.byref(residency)) == 0
    unused_path.unlink()
    return not residency.value & 1


def expect_errno(code):
    return pytest.raises(OSError, match=rf"^\[Errno {code}\]")


def run_in_parallel(function, arguments):
    """Calls `function` with each of `arguments` on a thread of its own; returns the results."""
    with ThreadPoolExecutor(len(arguments)) as pool:
        return list(pool.map(function, arguments))


@contextlib.contextmanager
def repeat_in_background(function):
    finished = threading.Event()

    def repeat_function():
        while not finished.is_set():
            function()

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(repeat_function)
        try:
            yield
        finally:
            finished.set()
        future.result()


def transfer_asynchronously(descriptor, buffer, offset=0, is_write=False):
    """Reads or writes `buffer` with `io_submit`. Returns the length or a negated errno."""
    if os.uname().machine != "x86_64":
        pytest.skip("the numbers of the system calls are those of x86_64")
    io_setup, io_destroy, io_getevents, io_submit = 206, 207, 208, 209
    call_kernel, context = ctypes.CDLL(None).syscall, ctypes.c_ulong()
    address, event = ctypes.addressof(ctypes.c_char.from_buffer(buffer)), (ctypes.c_long * 4)()
    request = ctypes.c_char_p(
        struct.pack("16xH2xIQQq16x", is_write, descriptor, address, len(buffer), offset))
    results = [call_kernel(io_setup, 1, ctypes.byref(context)),
               call_kernel(io_submit, context, 1, ctypes.byref(request)),
               call_kernel(io_getevents, context, 1, 1, event, None),
               call_kernel(io_destroy, context)]
    if results != [0, 1, 1, 0]:
        raise RuntimeError(f"the AIO calls returned {results}")
    return event[2]


def transfer_with_io_uring(descriptor, buffer, offset=0, is_write=False):
    """As `transfer_asynchronously`."""
    read_opcode, address = 22, ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    return run_io_uring_operation(read_opcode + is_write, descriptor, offset, address, len(buffer))


def run_io_uring_operation(opcode, descriptor, offset, address=0, length=0):
    io_uring_setup, io_uring_enter, entries_offset = 425, 426, 0x10000000
    call_kernel, parameters = ctypes.CDLL(None).syscall, (ctypes.c_uint32 * 30)()
    ring = call_kernel(io_uring_setup, 1, parameters)
    if ring < 0:
        pytest.skip("the kernel refuses io_uring")
    tail_offset, completions_offset = parameters[11], parameters[25]
    with open(ring, "rb", 0):
        with mmap.mmap(ring, 4096) as queues, mmap.mmap(ring, 64, offset=entries_offset) as entries:
            struct.pack_into("B3xiQQI", entries, 0, opcode, descriptor, offset, address, length)
            struct.pack_into("I", queues, tail_offset, 1)
            assert call_kernel(io_uring_enter, ring, 1, 1, 1, None, None) == 1
            return struct.unpack_from("8xi", queues, completions_offset)[0]
