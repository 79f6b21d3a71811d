"""The kernel's size of a file that another node changes, while this node makes other requests."""

import contextlib
import fcntl
import multiprocessing
import os
import subprocess
import random

import pytest

from support.posix import KIB, MIB, map_file, open_descriptor, repeat_in_background, send_contents
from support.system import wait_until

pytest_plugins = ["posix_fixtures"]


def poll_with_stat(path, _descriptor):
    path.stat()


def poll_with_read(_path, descriptor):
    os.pread(descriptor, 100, 0)


def poll_with_open(path, _descriptor):
    os.close(os.open(path, os.O_RDWR))


@contextlib.contextmanager
def run_pollers(poll, path):
    """Their low priority delays the moment at which the kernel applies their replies."""
    def repeat_poll():
        os.nice(19)
        with open_descriptor(path, os.O_RDONLY) as descriptor:
            while not is_stopped.value:
                poll(path, descriptor)
        os._exit(0)  # The normal exit fails if xdist runs the test outside the main thread.

    is_stopped = multiprocessing.RawValue("b", False)
    processes = [multiprocessing.Process(target=repeat_poll) for _ in range(6)]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        is_stopped.value = True
        for process in processes:
            process.join()
    assert [process.exitcode for process in processes] == [0] * len(processes)


def check_contents(descriptor, call_index, expected):
    """Only the first call after an open or a lock can show an outdated size."""
    if call_index % 3 == 0:
        assert os.lseek(descriptor, 0, os.SEEK_END) == len(expected)
    elif call_index % 3 == 1:
        assert os.pread(descriptor, MIB, 0) == expected
    else:
        assert send_contents(descriptor) == expected


@pytest.mark.sanitizer
@pytest.mark.parametrize("poll", [poll_with_stat, poll_with_read, poll_with_open])
def test_new_descriptor_has_the_latest_size_despite_pollers(paths, poll):
    generator = random.Random(1)
    paths[0].touch()
    with run_pollers(poll, paths[1]):
        for index in range(1000):
            contents = generator.randbytes(generator.randrange(1, 8 * KIB) + index % 2 * 16 * KIB)
            with open_descriptor(paths[0], os.O_WRONLY | os.O_TRUNC) as writer:
                os.write(writer, contents)
            with open_descriptor(paths[1], os.O_RDONLY) as reader:
                check_contents(reader, index, contents)


@pytest.mark.parametrize("access_mode", [os.O_RDONLY, os.O_RDWR], ids=["read", "read_write"])
def test_lock_brings_the_latest_size_despite_pollers(paths, access_mode):
    generator = random.Random(2)
    paths[0].touch()
    with run_pollers(poll_with_stat, paths[1]), open_descriptor(paths[1], access_mode) as reader:
        for index in range(150):
            contents = generator.randbytes(generator.randrange(1, 40 * KIB))
            paths[0].write_bytes(contents)
            fcntl.lockf(reader, fcntl.LOCK_SH)
            check_contents(reader, index, contents)
            fcntl.lockf(reader, fcntl.LOCK_UN)


def test_local_writers_do_not_hide_another_nodes_truncate(paths):
    with contextlib.ExitStack() as stack:
        writer = stack.enter_context(open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT))
        for _ in range(4):
            stack.enter_context(repeat_in_background(lambda: os.pwrite(writer, b"x", 0)))
        for size in [9000, 100, 20000, 4096, 5000, 1] * 3:
            os.truncate(paths[1], size)
            with open_descriptor(paths[0], os.O_RDONLY) as reader:
                assert os.lseek(reader, 0, os.SEEK_END) == size


@pytest.mark.parametrize("set_lock", [fcntl.flock, fcntl.lockf], ids=["flock", "lockf"])
@pytest.mark.parametrize("access_mode", [os.O_WRONLY, os.O_RDWR], ids=["write", "read_write"])
def test_offset_after_a_locked_append_is_the_end(paths, access_mode, set_lock):
    flags = access_mode | os.O_APPEND | os.O_CREAT
    with contextlib.ExitStack() as stack:
        writers = [stack.enter_context(open_descriptor(path, flags)) for path in paths]
        for index, expected_offset in enumerate([7, 14, 21, 28, 7, 14, 21]):
            writer = writers[index % len(writers)]
            set_lock(writer, fcntl.LOCK_EX)
            if expected_offset == 7:
                os.ftruncate(writer, 0)
            os.write(writer, b"record\n")
            assert os.lseek(writer, 0, os.SEEK_CUR) == expected_offset
            set_lock(writer, fcntl.LOCK_UN)


def test_sendfile_follows_another_node_after_a_read(paths):
    paths[0].write_bytes(b"first")
    with open_descriptor(paths[1], os.O_RDONLY) as reader:
        for contents in [b"second", b"3rd"]:
            os.pread(reader, 1, 0)
            paths[0].write_bytes(contents)
            wait_until(lambda: send_contents(reader) == contents)


@pytest.mark.sanitizer
def test_truncates_of_a_mapped_file_take_effect_at_once(paths):
    generator = random.Random(3)
    expected = bytearray(generator.randbytes(8 * KIB))
    paths[0].write_bytes(expected)
    with open_descriptor(paths[0], os.O_RDWR) as descriptor, map_file(paths[0]) as mapping:
        for index in range(90):
            mapping[index] = expected[index] = index
            tail = generator.randbytes(30 * KIB)
            os.pwrite(descriptor, tail, len(mapping))
            expected[len(mapping):] = tail
            for _ in range(generator.randrange(1, 4)):
                size = generator.randrange(len(mapping), len(mapping) + len(tail))
                os.ftruncate(descriptor, size)
                expected = expected[:size].ljust(size, b"\0")
            check_contents(descriptor, index, expected)
    assert paths[1].read_bytes() == expected


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR], ids=["read", "read_write"])
def test_seeks_find_no_hole_in_unclosed_writes(paths, flags):
    paths[0].touch()
    with open_descriptor(paths[0], flags) as reader:
        with open_descriptor(paths[1], os.O_WRONLY) as writer:
            for offset in (0, 5000, 3 << 20, 1 << 30):
                os.pwrite(writer, b"x", offset)
                assert os.lseek(reader, offset, os.SEEK_DATA) == offset
                os.pwrite(writer, b"y", offset + 1)
                assert os.lseek(reader, offset, os.SEEK_HOLE) == offset + 2


@pytest.mark.parametrize("script", ['cp --sparse=always file "$0"', 'cp --sparse=auto file "$0"',
                                    'tar --sparse -c file | tar -xC "$0"'],
                         ids=["cp_always", "cp_auto", "tar"])
def test_sparse_copy_has_unclosed_writes(paths, tmp_path, script):
    expected = bytearray()
    with open_descriptor(paths[1], os.O_WRONLY | os.O_CREAT) as writer:
        with open_descriptor(paths[0], os.O_RDONLY):  # The kernel keeps its size and pages.
            for offset in (5000, 3 << 20, 1 << 20):
                os.pwrite(writer, b"x", offset)
                expected = expected.ljust(offset + 1, b"\0")
                expected[offset] = ord("x")
                subprocess.run(["sh", "-c", script, tmp_path], cwd=paths[0].parent, check=True,
                               timeout=60)
                is_intact = (tmp_path / "file").read_bytes() == expected
                assert is_intact
