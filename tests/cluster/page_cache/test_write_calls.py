"""Writes whose FUSE requests lack the flags or the end of their system call."""

import ctypes
import errno
import fcntl
import mmap
import multiprocessing
import os
import time

import pytest

from support.appends import SIZE_CHANGES, check_appends_during_truncates, check_interrupted_append
from support.client import Client
from support.posix import (KERNEL_VERSION, MIB, RWF_NOAPPEND, expect_errno, make_unreadable,
                           map_file, open_descriptor, run_in_parallel, run_io_uring_operation,
                           transfer_asynchronously, transfer_with_io_uring)
from support.system import PRELOAD_PREFIX, wait_until

pytest_plugins = ["posix_fixtures"]
pytestmark = pytest.mark.sanitizer

needs_rwf_noappend = pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="needs RWF_NOAPPEND")


@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_RDWR], ids=["write", "read_write"])
def test_rwf_append_follows_another_nodes_append(paths, flags, write_unclosed):
    records = [b"short", os.urandom(10000), os.urandom(MIB + 5000), b"last"]
    with open_descriptor(paths[0], flags | os.O_CREAT) as writer:
        for record in records:
            write_unclosed(paths[1], b"remote", "ab")
            assert os.pwritev(writer, [record], 0, os.RWF_APPEND) == len(record)
        os.pwrite(writer, b"R", 0)
    is_intact = paths[2].read_bytes() == b"Remote" + b"remote".join(records)
    assert is_intact


def test_rwf_append_follows_another_nodes_append_after_a_write(paths, write_unclosed):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as writer:
        os.write(writer, b"header,")
        write_unclosed(paths[1], b"first,", "ab")
        os.pwritev(writer, [b"second"], 0, os.RWF_APPEND)
    assert paths[2].read_bytes() == b"header,first,second"


@pytest.mark.parametrize("record", [bytes(range(251)) * 5000, b"c" * MIB],
                         ids=["distinct", "repeated"])
def test_long_rwf_append_succeeds_beside_another_nodes_idle_writer(paths, record):
    paths[1].write_bytes(b"a" * 100)
    with open_descriptor(paths[1], os.O_WRONLY), open_descriptor(paths[0], os.O_WRONLY) as writer:
        os.lseek(writer, 0, os.SEEK_END)
        os.write(writer, b"b" * 80)
        os.fstat(writer)
        assert os.pwritev(writer, [record], 0, os.RWF_APPEND) == len(record)
    is_intact = paths[2].read_bytes() == b"a" * 100 + b"b" * 80 + record
    assert is_intact


def test_rwf_append_follows_an_unclosed_append_after_an_asynchronous_write(paths, write_unclosed):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as writer:
        transfer_asynchronously(writer, bytearray(b"header,"), is_write=True)
        write_unclosed(paths[1], b"first,", "ab")
        os.pwritev(writer, [b"second"], 0, os.RWF_APPEND)
    assert paths[2].read_bytes() == b"header,first,second"


@pytest.mark.parametrize("size", [2, 20], ids=["shortened", "extended"])
def test_rwf_append_follows_another_nodes_truncate_and_close(paths, size):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as writer:
        os.write(writer, b"header,")
        with open_descriptor(paths[1], os.O_WRONLY) as remote:
            os.ftruncate(remote, size)
        os.pwritev(writer, [b"second"], 0, os.RWF_APPEND)
    assert paths[2].read_bytes() == b"header,".ljust(size, b"\0")[:size] + b"second"


@pytest.mark.parametrize("header, size", [(b"header,", 0), (b"header,", 20), (b"", 20)])
def test_rwf_append_follows_another_nodes_truncate(paths, header, size):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as writer:
        os.write(writer, header)
        os.truncate(paths[1], size)
        os.pwritev(writer, [b"second"], 0, os.RWF_APPEND)
    assert paths[2].read_bytes() == header.ljust(size, b"\0")[:size] + b"second"


@pytest.mark.parametrize("header", [b"", b"header"])
@pytest.mark.parametrize("remote_offset", [9, 9 * MIB])
def test_rwf_append_follows_an_unclosed_write_after_a_hole(paths, header, remote_offset):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as writer:
        with open_descriptor(paths[1], os.O_WRONLY) as remote:
            os.pwrite(remote, b"first,", remote_offset)
            os.write(writer, header)
            os.pwritev(writer, [b"2"], 0, os.RWF_APPEND)
    is_intact = paths[2].read_bytes() == header.ljust(remote_offset, b"\0") + b"first,2"
    assert is_intact


def test_rwf_append_follows_a_write_into_the_hole_of_another_nodes_truncate(paths):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as writer:
        os.truncate(paths[1], 20)
        os.write(writer, b"header,")
        os.pwritev(writer, [b"second"], 0, os.RWF_APPEND)
    assert paths[2].read_bytes() == b"header,".ljust(20, b"\0") + b"second"


def test_appends_succeed_during_another_nodes_truncates(paths):
    check_appends_during_truncates(paths)


@pytest.mark.parametrize("last_byte", [b"z", b"a"], ids=["distinct", "repeated"])
@pytest.mark.parametrize("change", SIZE_CHANGES)
def test_split_append_is_short_after_a_change_between_its_requests(paths, start_store, change,
                                                                   last_byte):
    check_interrupted_append(paths, start_store(), change, last_byte)


def test_concurrent_appends_with_and_without_the_flag_are_all_kept(paths):
    def append_records(rank):
        with open_descriptor(paths[rank], os.O_WRONLY | (os.O_APPEND if rank else 0)) as writer:
            os.pwritev(writer, [b"%d\n" % rank], 0, os.RWF_APPEND)

    def append_repeatedly(rank):
        for _ in range(100):
            append_records(rank)

    paths[0].touch()
    run_in_parallel(append_repeatedly, range(3))
    assert sorted(paths[2].read_bytes().split()) == [b"0"] * 100 + [b"1"] * 100 + [b"2"] * 100


@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_RDWR], ids=["write", "read_write"])
def test_pwrite_at_the_kernels_size_overwrites_another_nodes_bytes(paths, flags, write_unclosed):
    with open_descriptor(paths[0], flags | os.O_CREAT) as writer:
        write_unclosed(paths[1], b"first,second", "ab")
        assert ctypes.CDLL(None).pwrite(writer, b"FIRST", 5, ctypes.c_long(0)) == 5
    assert paths[2].read_bytes() == b"FIRST,second"


@needs_rwf_noappend
def test_rwf_noappend_overwrites(paths):
    paths[0].write_bytes(b"old")
    with open_descriptor(paths[0], os.O_WRONLY | os.O_APPEND) as writer:
        os.pwritev(writer, [b"new"], 0, RWF_NOAPPEND)
        os.write(writer, b"!")
        os.pwritev(writer, [b"N"], 0, RWF_NOAPPEND)
    assert paths[1].read_bytes() == b"New!"


@needs_rwf_noappend
def test_rwf_noappend_overwrites_at_the_kernels_size(paths, write_unclosed):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT | os.O_APPEND) as writer:
        write_unclosed(paths[1], b"first,second", "ab")
        os.pwritev(writer, [b"FIRST"], 0, RWF_NOAPPEND)
    assert paths[2].read_bytes() == b"FIRST,second"


@needs_rwf_noappend
@pytest.mark.parametrize("size", [2, 20], ids=["shortened", "extended"])
def test_rwf_noappend_keeps_its_offset_after_another_nodes_truncate(paths, size):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT | os.O_APPEND) as writer:
        os.write(writer, b"header,")
        os.truncate(paths[1], size)
        os.pwritev(writer, [b"second"], len(b"header,"), RWF_NOAPPEND)
    expected = b"header,"[:size].ljust(7, b"\0") + b"second"
    assert paths[2].read_bytes() == expected.ljust(size, b"\0")


@needs_rwf_noappend
def test_second_rwf_noappend_overwrites_at_the_kernels_size(paths, write_unclosed):
    paths[0].write_bytes(b"old,")
    with open_descriptor(paths[0], os.O_WRONLY | os.O_APPEND) as writer:
        os.pwritev(writer, [b"new"], 0, RWF_NOAPPEND)
        write_unclosed(paths[1], b"remote", "ab")
        os.pwritev(writer, [b"R"], len(b"new,"), RWF_NOAPPEND)
        os.write(writer, b"!")
    assert paths[2].read_bytes() == b"new,Remote!"


@needs_rwf_noappend
def test_preloaded_rwf_noappend_overwrites_after_a_write(directories, paths):
    with Client(directories[0], PRELOAD_PREFIX) as client:
        writer = client.call(os.open, "file", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        client.call(os.write, writer, b"old")
        client.call(os.pwritev, writer, [b"new"], 0, RWF_NOAPPEND)
        client.call(os.write, writer, b"!")
        client.call(os.close, writer)
    assert paths[1].read_bytes() == b"new!"


@pytest.mark.parametrize("open_flags, buffer_size", [(0, 1000), (os.O_APPEND, 3)])
def test_appends_of_two_nodes_are_whole(paths, open_flags, buffer_size):
    records = [letter * 999 + b"\n" for letter in (b"a", b"b")]

    def append_records(rank):
        buffers = [records[rank][offset:][:buffer_size] for offset in range(0, 1000, buffer_size)]
        with open_descriptor(paths[rank], os.O_RDWR | os.O_CREAT | open_flags) as writer:
            fcntl.fcntl(writer, fcntl.F_SETFL, os.O_APPEND)
            os.write(writer, records[rank])
            for _ in range(99):
                os.writev(writer, buffers)

    run_in_parallel(append_records, [0, 1])
    lines = paths[2].read_bytes().splitlines(True)
    assert [len(lines), *map(lines.count, records)] == [200, 100, 100]


@pytest.mark.parametrize("sync", ["O_DSYNC", "fsync", "fallocate"])
def test_sync_of_the_node_with_the_turn_meets_a_waiting_append(paths, sync):
    def append_records(rank):
        flags = os.O_RDWR | (os.O_APPEND | os.O_DSYNC if (rank, sync) == (0, "O_DSYNC") else 0)
        with open_descriptor(paths[rank], flags) as writer, map_file(paths[rank]) as mapping:
            fcntl.fcntl(writer, fcntl.F_SETFL, os.O_APPEND)
            for _ in range(50):
                assert mapping[0] == ord("\n")
                os.write(writer, b"%d" % rank * 299 + b"\n")
                if sync == "fsync":
                    os.fsync(writer)
                elif sync == "fallocate":
                    os.posix_fallocate(writer, 0, 1)

    paths[0].write_bytes(b"\n")
    run_in_parallel(append_records, [0, 1])
    assert sorted(paths[2].read_bytes().split()) == [b"0" * 299] * 50 + [b"1" * 299] * 50


def test_appends_of_two_nodes_meet_mapped_reads_of_holes(paths):
    def append_record(descriptor):
        assert os.write(descriptor, b"a" * 1000) == 1000

    def read_last_byte(descriptor):
        with mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ) as mapping:
            assert mapping[-1] in b"a\0"

    def add_hole(descriptor):
        os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, 20000)
        time.sleep(0.002)

    def repeat_operation(operation, rank, flags):
        with open_descriptor(paths[rank], flags) as descriptor:
            end_time = time.monotonic() + 0.5
            while time.monotonic() < end_time:
                operation(descriptor)
        os._exit(0)  # See journal/bugs/tests-forked-children-exit-with-1.md.

    paths[0].write_bytes(b"a")
    roles = [(add_hole, 2, os.O_RDWR)]
    for rank in (0, 1):
        roles.append((append_record, rank, os.O_RDWR | os.O_APPEND))
        roles.append((read_last_byte, rank, os.O_RDONLY))
    context = multiprocessing.get_context("fork")
    processes = [context.Process(target=repeat_operation, args=role) for role in roles]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    assert [process.exitcode for process in processes] == [0] * len(roles)


def test_zeros_extend_a_cached_page_without_repetition(paths):
    write_once = ctypes.CDLL(None).write
    with open_descriptor(paths[0], os.O_RDWR | os.O_CREAT) as descriptor:
        for record in (b"a", bytes(3), b"b\0"):
            assert write_once(descriptor, record, len(record)) == len(record)
            assert os.pread(descriptor, 9, 0).endswith(record)
    assert paths[1].read_bytes() == b"a\0\0\0b\0"


def test_asynchronous_append_keeps_the_order_of_its_requests(paths):
    with mmap.mmap(-1, 4 * MIB) as buffer:
        buffer[:] = b"".join(bytes([letter]) * MIB for letter in b"abcd")
        for _ in range(30):
            flags = os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND | os.O_DIRECT
            with open_descriptor(paths[0], flags) as writer:
                assert transfer_asynchronously(writer, buffer, is_write=True) == len(buffer)
            assert paths[1].read_bytes()[::MIB] == b"abcd"


def test_writes_after_a_short_append_are_stored(paths):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT | os.O_APPEND) as writer:
        with mmap.mmap(-1, mmap.PAGESIZE) as buffer:
            make_unreadable(buffer)
            assert os.writev(writer, [b"first,", buffer]) == len(b"first,")
        os.write(writer, b"second")
    assert paths[1].read_bytes() == b"first,second"


@pytest.mark.parametrize("transfer", [transfer_asynchronously, transfer_with_io_uring])
def test_write_from_an_invalid_buffer_truncates_nothing(paths, transfer):
    """Linux follows a failed direct write with a truncate to the size that it last saw."""
    with open_descriptor(paths[0], os.O_RDWR | os.O_CREAT | os.O_DIRECT) as writer:
        with open_descriptor(paths[1], os.O_WRONLY) as remote, mmap.mmap(-1, MIB) as buffer:
            os.write(remote, b"remote")
            make_unreadable(buffer)
            assert transfer(writer, buffer, MIB, is_write=True) == -errno.EFAULT
            with expect_errno(errno.EFAULT):
                os.pwrite(writer, buffer, MIB)
        assert paths[2].read_bytes() == b"remote"
        os.ftruncate(writer, 0)
    assert paths[2].read_bytes() == b""


@pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="needs IORING_OP_FTRUNCATE")
def test_io_uring_truncate_to_the_kernels_outdated_size_can_be_repeated(paths, write_unclosed):
    truncate_opcode = 55
    with open_descriptor(paths[0], os.O_RDWR | os.O_CREAT) as descriptor:
        write_unclosed(paths[1], b"data", "ab")
        wait_until(lambda: run_io_uring_operation(truncate_opcode, descriptor, 0) != -errno.EINTR)
        assert paths[2].stat().st_size == 0
        os.utime(descriptor, (1000, 1000))
        assert run_io_uring_operation(truncate_opcode, descriptor, 0) == 0
        assert paths[2].stat().st_mtime > 1000
