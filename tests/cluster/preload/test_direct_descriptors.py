"""Preloaded processes bypass the page cache in both modes, and map a second descriptor."""

import ctypes
import errno
import fcntl
import mmap
import os
import struct
import subprocess
import sys
import termios
from pathlib import Path

import pytest

from support.client import Client
from support.posix import (CACHED_MODE, KERNEL_VERSION, MIB, expect_errno, map_beyond_end,
                           open_descriptor)
from support.system import PRELOAD_PREFIX, wait_until

pytest_plugins = ["posix_fixtures"]

MMAP_CALL_NUMBER = 9


@pytest.fixture
def client(directories):
    with Client(directories[0], PRELOAD_PREFIX) as preloaded_client:
        yield preloaded_client


def load_libc():
    libc = ctypes.CDLL(None, use_errno=True)
    libc.fopen.restype = libc.freopen.restype = libc.syscall.restype = ctypes.c_void_p
    return libc


def open_stream(path, mode):
    libc = load_libc()
    return libc.fileno(ctypes.c_void_p(libc.fopen(os.fsencode(path), mode)))


def reopen_stream(path):
    libc = load_libc()
    stream = ctypes.c_void_p(libc.fopen(b"/dev/null", b"r"))
    return libc.fileno(ctypes.c_void_p(libc.freopen(os.fsencode(path), b"r+", stream)))


def open_temporary_file(path):
    template = ctypes.create_string_buffer(os.fsencode(path) + b"XXXXXX")
    descriptor = load_libc().mkstemp(template)
    os.rename(template.value, path)
    return descriptor


OPENERS = {
    "read": lambda path: os.open(path, os.O_RDONLY),
    "read_write": lambda path: os.open(path, os.O_RDWR),
    "fopen": lambda path: open_stream(path, b"rb"),
    "fopen_truncate": lambda path: open_stream(path, b"w+e"),
    "fopen_other_option": lambda path: open_stream(path, b"r+c"),
    "freopen": reopen_stream,
    "mkstemp": open_temporary_file,
}


def open_with(opener_name, path):
    return OPENERS[opener_name](path)


def is_first_page_cached(address):
    residency = ctypes.c_ubyte()
    assert load_libc().mincore(ctypes.c_void_p(address), ctypes.c_size_t(1),
                               ctypes.byref(residency)) == 0
    return bool(residency.value & 1)


def read_through_the_mount(descriptor):
    """Returns the bytes, whether that has cached them, and the bytes of a shared mapping."""
    address = map_beyond_end(descriptor, 4, mmap.PROT_READ)
    data = os.pread(os.dup(descriptor), 9, 0)  # A duplicate uses no shared memory.
    return data, is_first_page_cached(address), ctypes.string_at(address, 4)


@pytest.mark.parametrize("opener_name", OPENERS)
def test_read_bypasses_the_page_cache(client, directories, tmp_path, opener_name):
    (tmp_path / "link").symlink_to(directories[0])
    for path in [Path("relative"), directories[0] / "absolute", tmp_path / "link/linked"]:
        (directories[1] / path.name).touch()
        descriptor = client.call(open_with, opener_name, path)
        (directories[1] / path.name).write_bytes(b"data")
        assert client.call(read_through_the_mount, descriptor) == (b"data", False, b"data"), path


def test_flags_are_those_of_a_plain_open(client, directories, paths, tmp_path):
    (tmp_path / "link").symlink_to(directories[0])
    os.mkfifo(tmp_path / "fifo")
    paths[0].touch()
    flags = os.O_RDWR | os.O_NONBLOCK | os.O_DSYNC
    for path in [paths[0], tmp_path / "link/file", tmp_path / "fifo"]:
        descriptor = client.call(os.open, path, flags)
        with open_descriptor(path, flags) as plain_descriptor:
            for command in (fcntl.F_GETFL, fcntl.F_GETFD):
                assert (client.call(fcntl.fcntl, descriptor, command)
                        == fcntl.fcntl(plain_descriptor, command))


def set_asynchronous_mode(path, state):
    """Returns the error of FIOASYNC, or 0."""
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        try:
            fcntl.ioctl(descriptor, termios.FIOASYNC, struct.pack("i", state))
        except OSError as error:
            return error.errno
    return 0


def test_fioasync_has_the_results_of_a_plain_open(client, directories, paths):
    paths[0].touch()
    (directories[0] / "directory").mkdir()
    for path in [paths[0], directories[0] / "directory"]:
        for state, expected_error in [(0, 0), (1, errno.ENOTTY)]:
            assert set_asynchronous_mode(path, state) == expected_error
            assert client.call(set_asynchronous_mode, path, state) == expected_error


def map_through_symbol(library_name, path):
    """Returns whether the descriptor is direct, and its bytes in a mapping from `library_name`."""
    descriptor = os.open(path, os.O_RDONLY)
    library = ctypes.CDLL(library_name, use_errno=True)
    library.mmap.restype = ctypes.c_ssize_t
    arguments = [0, 4, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0]
    address = library.mmap(*map(ctypes.c_long, arguments))
    if address == -1:
        raise OSError(ctypes.get_errno(), "mmap")
    flags = ctypes.CDLL("libc.so.6").fcntl(descriptor, fcntl.F_GETFL)
    return bool(flags & os.O_ASYNC), ctypes.string_at(address, 4)


@pytest.mark.parametrize("forwards_call", [False, True], ids=["bypassing", "forwarding"])
def test_open_is_direct_only_if_mmap_is_intercepted(directories, paths, tmp_path, forwards_call):
    library = tmp_path / "earlier_mmap.so"
    subprocess.run(["clang-19", "-shared", "-fPIC", f"-DFORWARDS_CALL={forwards_call:d}", "-o",
                    library, Path(__file__).with_name("earlier_mmap.c")], check=True)
    paths[0].write_bytes(b"data")
    (tmp_path / "link").symlink_to(paths[0])
    with Client(directories[0], ["env", f"LD_PRELOAD={library}", *PRELOAD_PREFIX]) as client:
        assert client.call(map_through_symbol, None, "file") == (forwards_call, b"data")
        is_direct, data = client.call(map_through_symbol, None, tmp_path / "link")
        assert data == b"data" and (forwards_call or not is_direct)


@pytest.mark.xfail(KERNEL_VERSION < (6, 6), strict=True, raises=OSError,
                   reason="the library does not see this call, and the descriptor is direct")
def test_mmap_from_the_handle_of_libc_succeeds(client, paths):
    paths[0].write_bytes(b"data")
    assert client.call(map_through_symbol, "libc.so.6", "file")[1] == b"data"


def is_locked(path, lock_file):
    with open_descriptor(path, os.O_RDWR) as descriptor:
        try:
            lock_file(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        lock_file(descriptor, fcntl.LOCK_UN)
    return False


def call_munmap(address, length):
    assert load_libc().munmap(ctypes.c_void_p(address), ctypes.c_size_t(length)) == 0


def map_twice(descriptor):
    """Returns the second address. The direct mode reopens only a file that has pages."""
    first_address = map_beyond_end(descriptor, 3)
    ctypes.string_at(first_address, 1)
    address = map_beyond_end(descriptor, 3)
    call_munmap(first_address, 3)
    return address


def test_reopens_keep_fcntl_locks(client, directories, paths, tmp_path):
    (tmp_path / "link").symlink_to(directories[0])
    paths[0].write_bytes(b"old")
    descriptor = client.call(os.open, "file", os.O_RDWR)
    client.call(fcntl.lockf, descriptor, fcntl.LOCK_EX)
    client.call(call_munmap, client.call(map_twice, descriptor), 3)
    linked_descriptor = client.call(os.open, tmp_path / "link/file", os.O_RDWR)
    assert is_locked(paths[1], fcntl.lockf)
    client.call(os.close, linked_descriptor)
    assert not is_locked(paths[1], fcntl.lockf)


def store_bytes(address, data):
    ctypes.memmove(address, data, len(data))


@pytest.mark.parametrize("is_linked", [False, True], ids=["relative", "linked"])
def test_mapping_keeps_the_flock_lock_of_its_descriptor(client, paths, tmp_path, is_linked):
    (tmp_path / "link").symlink_to(paths[0])
    paths[0].write_bytes(b"old")
    descriptor = client.call(os.open, tmp_path / "link" if is_linked else "file", os.O_RDWR)
    client.call(fcntl.flock, descriptor, fcntl.LOCK_EX)
    address = client.call(map_twice, descriptor)
    client.call(os.close, descriptor)
    client.call(store_bytes, address, b"new")
    assert is_locked(paths[1], fcntl.flock)
    client.call(call_munmap, address, 3)
    wait_until(lambda: not is_locked(paths[1], fcntl.flock))
    assert paths[1].read_bytes() == b"new"


def test_file_that_cannot_be_opened_again_is_mapped(client):
    descriptor = client.call(os.open, "file", os.O_RDWR | os.O_CREAT, 0)
    client.call(os.write, descriptor, b"old")
    client.call(os.unlink, "file")
    client.call(store_bytes, client.call(map_twice, descriptor), b"new")
    assert client.call(os.pread, descriptor, 9, 0) == b"new"


def map_with_system_call(descriptor):
    arguments = [MMAP_CALL_NUMBER, 0, 3, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0]
    return load_libc().syscall(*map(ctypes.c_long, arguments))


def map_shared(descriptor):
    mmap.mmap(descriptor, 0).close()


def map_privately(descriptor):
    mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE).close()


@pytest.mark.parametrize("map_again", [map_shared, map_privately, map_with_system_call])
def test_further_mapping_drops_no_page(client, paths, map_again):
    """A transfer may have pinned the page."""
    paths[0].write_bytes(b"old")
    descriptor = client.call(os.open, "file", os.O_RDWR)
    address = client.call(map_beyond_end, descriptor, 3)
    client.call(store_bytes, address, b"new")
    client.call(map_again, descriptor)
    assert client.call(is_first_page_cached, address)


def test_remote_extension_drops_no_page(client, paths):
    paths[0].write_bytes(bytes(2 * mmap.PAGESIZE))
    descriptor = client.call(os.open, "file", os.O_RDWR)
    address = client.call(map_beyond_end, descriptor, MIB)
    client.call(store_bytes, address, b"new")
    os.truncate(paths[1], MIB)
    client.call(store_bytes, address + MIB - 3, b"end")
    assert client.call(is_first_page_cached, address)
    client.call(os.fsync, descriptor)
    assert paths[2].read_bytes() == b"new" + bytes(MIB - 6) + b"end"


def test_mapping_has_the_access_mode_of_its_descriptor(client, paths):
    paths[0].write_bytes(b"old")
    client.call(map_twice, client.call(os.open, "file", os.O_RDWR))
    for flags in (os.O_RDONLY, os.O_WRONLY):
        with expect_errno(errno.EACCES):
            client.call(map_shared, client.call(os.open, "file", flags))


def store_and_end_mapping(data, ending):
    """Returns when `munmap` has returned, or when the process that has stored has been reaped."""
    if ending != "munmap" and (child := os.fork()):
        assert os.waitpid(child, 0)[1] == 0
        return
    with open_descriptor("file", os.O_RDWR) as descriptor:
        address = map_beyond_end(descriptor, len(data))
    store_bytes(address, data)
    if ending == "munmap":
        call_munmap(address, len(data))
    else:
        getattr(load_libc(), ending)(0)


@pytest.mark.parametrize("ending", ["munmap", "exit", "_exit"])
def test_open_descriptor_has_the_stores_after_the_mapping_ends(client, paths, ending):
    paths[0].write_bytes(bytes(MIB))
    with open_descriptor(paths[1], os.O_RDONLY) as reader:
        for value in b"abc":
            client.call(store_and_end_mapping, bytes([value]) * MIB, ending)
            assert os.pread(reader, 1, MIB - 1) == bytes([value])


@pytest.mark.parametrize("module, selection", [
    ("page_cache/test_page_cache_races.py", "no_zeros"),
    ("page_cache/test_shared_extensions.py", "write_has_added"),
], ids=["padding", "extensions"])
def test_races_of_the_cached_mode_spare_preloaded_processes(store, tmp_path, module, selection):
    """Those tests make their calls in pytest's own process, and are expected to fail without it."""
    store.environment.update(CACHED_MODE | {"PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"})
    store.run_job(3, "--", sys.executable, "-m", "pytest", "-p", "pytest_timeout", "-p",
                  "no:cacheprovider", "--runxfail", "-k", f"{selection} and not direct_reads",
                  Path(__file__).parents[1] / module, "--basetemp", tmp_path / "inner", timeout=500)
