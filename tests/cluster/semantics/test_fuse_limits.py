"""Known wrong answers of the mount without the preload library. See journal/bugs."""

import contextlib
import fcntl
import os
import struct

import pytest

from support.client import write_file
from support.posix import MIB, map_file, open_descriptor, transfer_asynchronously
from support.system import wait_until

pytest_plugins = ["posix_fixtures"]


def expect_failure(reason, is_race=False):
    return pytest.mark.xfail(strict=not is_race, raises=AssertionError, reason=reason)


def has_succeeded(function, *arguments):
    with contextlib.suppress(OSError):
        function(*arguments)
        return True
    return False


@expect_failure("a writeback does not tell which bytes were stored")
def test_store_of_the_value_in_an_outdated_page_is_written(paths):
    paths[0].write_bytes(b"a")
    with map_file(paths[0]) as mapping, open_descriptor(paths[1], os.O_WRONLY) as writer:
        assert mapping[:] == b"a"
        os.write(writer, b"b")
        mapping[:] = b"a"
        mapping.flush()
    assert paths[2].read_bytes() == b"a"


@expect_failure("Linux sends no request for flock on a directory")
def test_directory_flock_excludes_another_node(directories):
    with open_descriptor(directories[0], os.O_RDONLY) as first:
        with open_descriptor(directories[1], os.O_RDONLY) as second:
            fcntl.flock(first, fcntl.LOCK_EX)
            assert not has_succeeded(fcntl.flock, second, fcntl.LOCK_EX | fcntl.LOCK_NB)


@expect_failure("Linux resolves SEEK_END in a lock without a request")
def test_lock_from_the_end_follows_an_unclosed_write(paths):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as locker:
        with open_descriptor(paths[1], os.O_WRONLY) as writer:
            os.write(writer, b"data")
            fcntl.lockf(locker, fcntl.LOCK_EX, 0, 0, os.SEEK_END)
            query = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
            assert struct.unpack("hhqqi4x", fcntl.fcntl(writer, fcntl.F_GETLK, query))[2] == 4


@expect_failure("AIO uses the kernel's size without a request")
@pytest.mark.parametrize("shared_mounts", ["direct_reads"], indirect=True)
def test_asynchronous_read_sees_an_unclosed_append(paths, write_unclosed):
    with open_descriptor(paths[0], os.O_RDWR | os.O_CREAT | os.O_DIRECT) as reader:
        write_unclosed(paths[1], b"data", "ab")
        assert transfer_asynchronously(reader, bytearray(16)) == 4


@expect_failure("Linux sends no request for an open with O_PATH")
def test_path_descriptor_outlasts_an_unlink(paths):
    paths[0].touch()
    with open_descriptor(paths[0], os.O_PATH) as descriptor:
        paths[0].unlink()
        with contextlib.suppress(AssertionError, TimeoutError):
            wait_until(lambda: not has_succeeded(os.fstat, descriptor))
        assert has_succeeded(os.fstat, descriptor)


@expect_failure("Linux resolves .. from its own cache")
def test_parent_follows_another_nodes_move(directories):
    for name in ("old/child", "new"):
        (directories[0] / name).mkdir(parents=True)
    with open_descriptor(directories[0] / "old/child", os.O_RDONLY) as child:
        (directories[1] / "old/child").rename(directories[1] / "new/child")
        assert os.stat("..", dir_fd=child).st_ino == (directories[1] / "new").stat().st_ino


@expect_failure("Linux checks a rename for a loop in its own cache")
def test_rename_into_a_directory_that_another_node_has_moved_out(directories):
    (directories[0] / "old/child").mkdir(parents=True)
    with open_descriptor(directories[0] / "old/child", os.O_RDONLY) as child:
        (directories[1] / "old/child").rename(directories[1] / "child")
        assert has_succeeded(lambda: os.rename(directories[0] / "old", "old", dst_dir_fd=child))


@expect_failure("fallocate reserves no space")
def test_write_into_an_allocated_range_succeeds_in_a_full_store(start_store):
    mount = start_store(2, "--disk", "0").mounts[0]
    with open_descriptor(mount / "file", os.O_WRONLY | os.O_CREAT) as writer:
        os.posix_fallocate(writer, 0, 32 * MIB)
    while has_succeeded(write_file, mount / "filler", b"x" * MIB, "ab"):
        pass
    assert has_succeeded(write_file, mount / "file", b"x" * (32 * MIB), "r+b")
