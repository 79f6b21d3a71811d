"""Calls that race with the daemon's updates of the kernel's pages, size and link count."""

import contextlib
import ctypes
import errno
import mmap
import multiprocessing
import os
import random
import resource
import struct
import time

import pytest

from support.client import read_file, write_file
from support.posix import (CACHED_MODE, KERNEL_VERSION, KIB, MIB, map_file, open_descriptor,
                           run_in_parallel, send_contents, uses_direct_reads)
from support.races import RACE_SECONDS, count_rounds, repeat_in_processes

pytest_plugins = ["posix_fixtures"]

may_read_padding_if_cached = pytest.mark.parametrize("shared_mounts", [
    pytest.param("page_cache", marks=pytest.mark.xfail(
        strict=False, raises=AssertionError, reason="Linux zeroes a page while a read copies it")),
    "direct_reads",
], indirect=True)


def sleep_briefly():
    time.sleep(random.random() * 0.0004)


def increment_first_byte(mapping):
    mapping[0] = (mapping[0] + 1) % 256
    mapping.flush()


@pytest.fixture
def open_file():
    """A function that opens a descriptor until the end of the test."""
    with contextlib.ExitStack() as stack:
        yield lambda path, flags: stack.enter_context(open_descriptor(path, flags | os.O_CREAT))


def test_own_write_is_visible_while_a_scan_evicts_page_records(paths, open_file):
    paths[0].write_bytes(bytes(mmap.PAGESIZE))
    descriptor = open_file(paths[0], os.O_RDWR)
    scanned = open_file(paths[0].with_name("scanned"), os.O_RDWR)
    os.ftruncate(scanned, 4096 * MIB)
    with repeat_in_processes(lambda: os.pread(scanned, 8, random.randrange(4096) * MIB),
                             *[lambda: os.pread(descriptor, 8, 2048)] * 2):
        for value in count_rounds():
            os.pwrite(descriptor, struct.pack("q", value), 0)
            assert os.pread(descriptor, 8, 0) == struct.pack("q", value)


@pytest.mark.sanitizer
def test_own_write_is_visible_after_a_truncate(paths, open_file):
    descriptor = open_file(paths[0], os.O_RDWR)
    os.write(descriptor, b"h" * 100)
    with repeat_in_processes(paths[0].stat, paths[0].stat):
        for _ in count_rounds():
            os.ftruncate(descriptor, 100)
            for offset in range(100, 700, 100):
                os.pwrite(descriptor, b"r" * 100, offset)
            assert paths[0].read_bytes() == b"h" * 100 + b"r" * 600


@pytest.mark.parametrize("truncating_rank", [0, 1], ids=["local", "remote"])
def test_write_at_a_new_end_is_stored_beside_a_reader(paths, open_file, truncating_rank):
    descriptor = open_file(paths[0], os.O_RDWR)
    os.write(descriptor, b"h" * 100)
    with repeat_in_processes(*[lambda: os.pread(descriptor, KIB, 0)] * 2):
        for _ in count_rounds():
            os.truncate(paths[truncating_rank], 100)
            sleep_briefly()
            os.pwrite(descriptor, b"r" * 100, 100)
            assert paths[2].read_bytes() == b"h" * 100 + b"r" * 100


@pytest.mark.parametrize("shared_mounts", ["page_cache"], indirect=True)
def test_write_at_a_new_end_needs_no_repetition(paths, open_file):
    write_once = ctypes.CDLL(None, use_errno=True).pwrite
    descriptor = open_file(paths[0], os.O_RDWR)
    with repeat_in_processes(*[lambda: os.pread(descriptor, KIB, 0)] * 2):
        for _ in count_rounds():
            os.truncate(paths[1], 100)
            sleep_briefly()
            if write_once(descriptor, b"r", ctypes.c_size_t(1), ctypes.c_long(100)) < 0:
                assert ctypes.get_errno() != errno.EINTR
                raise OSError(ctypes.get_errno(), "pwrite failed")


def test_write_to_a_mapped_page_replaces_an_earlier_remote_write(paths, open_file):
    paths[0].write_bytes(bytes(mmap.PAGESIZE))
    local, remote = (open_file(path, os.O_RDWR) for path in paths[:2])
    with repeat_in_processes(paths[0].stat), mmap.mmap(local, 0) as mapping:
        for _ in count_rounds():
            assert mapping[0] == 0
            for descriptor, record in [(remote, b"old"), (local, b"new")]:
                os.pwrite(descriptor, record, 1000)
                os.fsync(descriptor)
                sleep_briefly()
            assert read_file(paths[0], 1000, 3) == b"new"


@pytest.mark.sanitizer
@pytest.mark.parametrize("writer_rank", [0, 1], ids=["local", "remote"])
def test_writeback_keeps_direct_writes_to_other_bytes_of_its_page(paths, open_file, writer_rank):
    paths[0].write_bytes(bytes(KIB))
    writer = open_file(paths[writer_rank], os.O_RDWR | os.O_DIRECT)
    reader = open_file(paths[2], os.O_RDONLY)
    with map_file(paths[0]) as mapping, mmap.mmap(-1, 512) as sector:
        functions = [lambda: increment_first_byte(mapping)]
        if writer_rank != 0:
            appender = open_file(paths[0], os.O_WRONLY | os.O_APPEND)
            functions += [paths[0].stat, lambda: os.write(appender, b"x")]
        with repeat_in_processes(*functions):
            for value in count_rounds():
                struct.pack_into("q", sector, 0, value)
                os.pwrite(writer, sector, 512)
                sleep_briefly()
                assert os.pread(reader, 8, 512) == sector[:8]


def test_size_is_current_after_a_truncate_beside_a_reader(paths, open_file):
    reader = open_file(paths[0], os.O_RDONLY)
    with repeat_in_processes(lambda: (os.pread(reader, MIB, 0), sleep_briefly())):
        for _ in count_rounds():
            write_file(paths[1], b"x" * 36000, "r+b")
            sleep_briefly()
            os.truncate(paths[0], 3100)
            with open_descriptor(paths[0], os.O_WRONLY) as writer:
                assert os.lseek(writer, 0, os.SEEK_END) == 3100


def test_sendfile_ends_at_the_size_of_a_truncate(paths, open_file):
    descriptor = open_file(paths[0], os.O_RDWR)
    with repeat_in_processes(paths[0].read_bytes):
        for _ in count_rounds():
            os.pwrite(descriptor, b"x" * 4000, 0)
            os.ftruncate(descriptor, 1000)
            assert send_contents(descriptor) == b"x" * 1000


@pytest.mark.sanitizer
def test_reads_and_stats_succeed_while_the_file_is_reopened_and_truncated(paths):
    paths[0].touch()
    with repeat_in_processes(paths[0].stat, paths[0].read_bytes, paths[0].read_bytes):
        for round_count in count_rounds():
            with open_descriptor(paths[0], os.O_RDWR if round_count % 2 else os.O_WRONLY) as writer:
                os.pwrite(writer, b"x" * 8700, 0)
                os.ftruncate(writer, random.randrange(8700))
                sleep_briefly()


@pytest.mark.parametrize("resize_file", [
    os.ftruncate, lambda descriptor, size: os.posix_fallocate(descriptor, 0, size),
], ids=["ftruncate", "fallocate"])
def test_page_reads_succeed_while_two_nodes_change_the_size(paths, open_file, resize_file):
    local, remote = (open_file(path, os.O_RDWR) for path in paths[:2])
    # For `max_seconds`, see test_allocation_succeeds_during_continuous_remote_truncates.
    with repeat_in_processes(lambda: (resize_file(local, random.randint(1, 9999)), sleep_briefly()),
                             lambda: (os.ftruncate(remote, 0), sleep_briefly()),
                             max_seconds=2 * RACE_SECONDS):
        for _ in count_rounds():
            send_contents(local)


def test_read_agrees_with_the_size_after_a_truncating_open_beside_a_write(paths, open_file):
    descriptor = open_file(paths[0], os.O_RDWR)
    reader = open_file(paths[0], os.O_RDONLY)
    with repeat_in_processes(lambda: os.pread(reader, KIB, 0)):
        for _ in count_rounds():
            with repeat_in_processes(lambda: open(paths[0], "w+b").close()):
                for _ in range(random.randrange(1, 50)):
                    os.pwrite(descriptor, b"record\n", 0)
            assert paths[0].stat().st_size == len(paths[0].read_bytes())


@pytest.mark.sanitizer
def test_remote_records_are_readable_while_the_file_is_touched(paths, open_file):
    follower = open_file(paths[0], os.O_RDONLY)
    with repeat_in_processes(lambda: os.utime(paths[0])):
        for round_count in count_rounds():
            write_file(paths[1], b"record\n", "ab")
            with open_descriptor(paths[0], round_count % 2 * os.O_RDWR) as reader:
                assert os.pread(reader, KIB, 7 * (round_count - 1)) == b"record\n"
            assert os.read(follower, KIB) == b"record\n"


@may_read_padding_if_cached
def test_follower_reads_no_zeros_while_the_file_is_touched(paths, open_file):
    follower = open_file(paths[0], os.O_RDONLY)
    appender = open_file(paths[1], os.O_WRONLY | os.O_APPEND)
    with repeat_in_processes(lambda: os.utime(paths[0]), lambda: os.write(appender, b"record\n")):
        for _ in count_rounds():
            assert 0 not in os.read(follower, 64 * KIB)


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR], ids=["read", "read_write"])
@may_read_padding_if_cached
def test_reader_gets_no_zeros_during_remote_rewrites(paths, open_file, flags):
    reader, writer = open_file(paths[0], flags), open_file(paths[1], os.O_WRONLY)

    def rewrite_file():
        os.pwrite(writer, b"x" * 8700, 0)
        os.ftruncate(writer, random.randrange(8700))

    def check_read():
        assert 0 not in os.pread(reader, 16 * KIB, 0)
        sleep_briefly()

    with repeat_in_processes(rewrite_file, check_read, check_read):
        for _ in count_rounds():
            check_read()


@pytest.mark.sanitizer
def test_link_succeeds_while_the_file_is_reopened(paths):
    paths[0].touch()
    with repeat_in_processes(lambda: open(paths[0], "r+b").close()):
        for _ in count_rounds():
            os.link(paths[0], paths[0].with_name("link"))
            os.unlink(paths[0].with_name("link"))


def test_link_succeeds_while_another_name_is_removed(directories, paths):
    def link_and_unlink(name):
        os.link(paths[0], directories[0] / name / "link")
        os.unlink(directories[0] / name / "link")

    paths[0].touch()
    for name in "ab":
        (directories[0] / name).mkdir()
    with repeat_in_processes(lambda: link_and_unlink("a"), paths[0].stat):
        for _ in count_rounds():
            link_and_unlink("b")


@pytest.mark.parametrize("remove_target", [
    lambda parent: os.rename(parent / "new", parent / "out"),
    lambda parent: os.rmdir(parent / "out"),
], ids=["rename", "rmdir"])
def test_directory_is_listed_after_its_move_beside_a_removal(directories, remove_target):
    def move_remotely():
        os.rename(remote / "out", remote / "old")
        with contextlib.suppress(FileExistsError):
            os.mkdir(remote / "out")

    def remove_locally():
        while True:
            try:
                return remove_target(local)
            except OSError as error:
                if error.errno not in (errno.ENOTEMPTY, errno.ENOENT):
                    raise

    for round_count in count_rounds():
        local, remote = (directory / str(round_count) for directory in directories[:2])
        for name in ("new", "out/child"):
            (local / name).mkdir(parents=True)
        with open_descriptor(local / "out", os.O_RDONLY) as holder:
            run_in_parallel(lambda step: step(), [remove_locally, move_remotely])
            assert os.listdir(local / "old") == os.listdir(holder) == ["child"]


def test_reads_continue_while_a_process_with_many_open_files_exits(directories, open_file):
    """The kernel has 256 slots for RELEASE and readahead requests."""
    input_paths = [directories[0] / f"input{index}" for index in range(3000)]

    def read_inputs():
        resource.setrlimit(resource.RLIMIT_NOFILE, (4000, 4000))
        for path in input_paths:
            assert os.read(os.open(path, os.O_RDONLY), 1) == b"x"
        os._exit(0)  # See journal/bugs/tests-forked-children-exit-with-1.md.

    def make_worker(function, *arguments):
        return lambda: (function(*arguments), time.sleep(0.005))

    for path in input_paths:
        path.write_bytes(b"x")
    workers = []
    for name in map(str, range(10)):
        (directories[1] / name).write_bytes(b"x" * (128 * KIB))
        reader = open_file(directories[0] / name, os.O_RDONLY)
        writer = open_file(directories[1] / name, os.O_WRONLY)
        workers += [make_worker(os.pread, reader, 64 * KIB, 0), make_worker(os.fstat, reader),
                    make_worker(os.pwrite, writer, b"y", 0)]
    with repeat_in_processes(*workers):
        process = multiprocessing.Process(target=read_inputs, daemon=True)
        process.start()
        process.join(300)
        assert process.exitcode == 0
        time.sleep(0.5)


@pytest.mark.parametrize("shared_mounts", [
    pytest.param("page_cache", marks=pytest.mark.xfail(
        tuple(map(int, os.uname().release.split(".")[:2])) >= (6, 17), strict=False,
        raises=AssertionError, reason="a writeback zeroes the bytes of an extending cached write")),
    "direct_reads",
], indirect=True)
def test_extending_writes_are_stored_while_their_page_is_written_back(paths, open_file):
    """The cached mode fails only from Linux 6.17 on, where only tests can select it."""
    def update_header():
        with mmap.mmap(writer, 1) as header:
            header[0] = ord("h")

    writer = open_file(paths[0], os.O_RDWR)
    os.write(writer, b"h")
    with repeat_in_processes(update_header):
        for _ in range(400):
            os.write(writer, b"r" * 10)
    assert paths[1].read_bytes() == b"h" + b"r" * 4000


def test_setting_selects_the_cached_mode_only_where_writebacks_zero_nothing(start_store):
    store = start_store(2, environment={"MAYFLY_FUSE_DIRECT_READS": "0"})
    assert uses_direct_reads(store.mounts[0] / "file") == (KERNEL_VERSION >= (6, 17))


def test_allocation_succeeds_during_continuous_remote_truncates(start_store):
    store = start_store(3, "--io-timeout", "3s", environment=CACHED_MODE)

    def has_succeeded(function, *arguments):
        with contextlib.suppress(OSError):
            function(*arguments)
            return True

    def allocate_and_check(descriptor):
        assert has_succeeded(os.posix_fallocate, descriptor, 0, random.randint(1, 9999))

    def make_worker(function, *arguments):
        return lambda: (function(*arguments), sleep_briefly())

    with contextlib.ExitStack() as stack:
        workers = []
        for name in map(str, range(6)):  # The race depends on which node has the inode.
            local, remote = (stack.enter_context(open(mount / name, "w+b")).fileno()
                             for mount in store.mounts[:2])
            workers += [make_worker(has_succeeded, os.ftruncate, remote, 0),
                        make_worker(has_succeeded, send_contents, local),
                        make_worker(allocate_and_check, local)]
        with repeat_in_processes(*workers, max_seconds=10):
            time.sleep(10)
