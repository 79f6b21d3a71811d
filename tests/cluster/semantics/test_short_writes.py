"""Calls in which a later WRITE request fails, so that the kernel returns a count and no error."""

import errno
import fcntl
import itertools
import mmap
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.posix import CACHE_MODES, MIB, expect_errno, open_descriptor
from support.system import pause_process, wait_until

CHUNK_SIZE = 4 * MIB


def fill_store(mount):
    for index in range(20):
        with expect_errno(errno.ENOSPC), open(mount / f"filler{index}", "wb", 0) as filler:
            while True:
                filler.write(bytes(CHUNK_SIZE if index < 10 else 4096))


def empty_store(mount):
    def has_space():
        try:
            return (mount / "probe").write_bytes(bytes(8 * CHUNK_SIZE))
        except OSError:
            return False

    for path in mount.glob("filler*"):
        path.unlink()
    wait_until(has_space)


@pytest.mark.parametrize("mode", CACHE_MODES)
def test_write_beyond_its_count_is_repeated_or_reported(start_store, mode):
    """A full store accepts only the overwrite, which ends inside a request of each call."""
    local, remote = start_store(2, "--disk", "0", environment=CACHE_MODES[mode]).mounts
    offset, data = CHUNK_SIZE - 3 * MIB // 2, b"n" * (3 * MIB)
    names = ["closed", "synced", "repeated"]
    for name in names:
        (local / name).write_bytes(b"o" * CHUNK_SIZE)
    fill_store(local)

    def write_partially(descriptor):
        count = os.pwrite(descriptor, data, offset)
        assert 0 < count < CHUNK_SIZE - offset
        return count

    with expect_errno(errno.ENOSPC), open_descriptor(local / "closed", os.O_RDWR) as writer:
        write_partially(writer)
    with open_descriptor(local / "synced", os.O_RDWR) as writer:
        write_partially(writer)
        with expect_errno(errno.ENOSPC):
            os.fsync(writer)
    with open_descriptor(local / "repeated", os.O_RDWR) as writer:
        count = write_partially(writer)
        empty_store(local)
        assert os.pwrite(writer, data[count:], offset + count) == len(data) - count
    is_intact = (remote / "repeated").read_bytes() == b"o" * offset + data
    assert is_intact


@pytest.mark.parametrize("mode", CACHE_MODES)
def test_count_of_a_refused_append_is_exact(start_store, mode):
    """The appends cross a chunk boundary inside their first request, after it, or in the second."""
    local, remote = start_store(3, "--disk", "0", environment=CACHE_MODES[mode]).mounts[:2]
    memory = mmap.mmap(-1, 2 * MIB)
    memory[:] = os.urandom(len(memory))
    pages = [memoryview(memory)[offset:][:1000] for offset in range(0, 2 * MIB, mmap.PAGESIZE)]
    calls = [([memory], 100), ([memory], MIB + 100), (pages, 100), (pages, 256000), (pages, 256100)]
    cases = list(itertools.product([os.O_WRONLY, os.O_RDWR], calls)) * 80
    for index, (_, (_, prefix_length)) in enumerate(cases):
        with open_descriptor(local / str(index), os.O_WRONLY | os.O_CREAT) as writer:
            os.ftruncate(writer, CHUNK_SIZE - prefix_length)
    refused_count = 0
    for index, (access_mode, (buffers, prefix_length)) in enumerate(cases):
        path, data, offset = local / str(index), b"".join(buffers), CHUNK_SIZE - prefix_length
        with open_descriptor(path, access_mode) as writer:
            fcntl.fcntl(writer, fcntl.F_SETFL, os.O_APPEND)
            try:
                count = os.writev(writer, buffers)
            except OSError as error:
                assert error.errno == errno.ENOSPC
                count = 0
        if count == len(data):
            continue
        for mount in (local, remote):
            with open_descriptor(mount / path.name, os.O_RDONLY) as reader:
                is_exact = os.pread(reader, len(data), offset) == data[:count]
            assert is_exact, (count, prefix_length)
        if (refused_count := refused_count + 1) == 30:
            break
    assert refused_count == 30


def test_atomic_append_in_a_full_store_returns_no_short_count(start_store):
    """Another node's append could come between a short count and the rest of `record`."""
    record, counts = b"r" * 900_000, []
    mount = start_store(3, "--disk", "0").mounts[0]
    paths = [mount / str(index) for index in range(800)]
    for path in paths:
        with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as writer:
            os.ftruncate(writer, CHUNK_SIZE - 100)
    for path in paths:
        with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as writer:
            try:
                counts.append(os.write(writer, record))
            except OSError as error:
                assert error.errno == errno.ENOSPC
                counts.append(0)
        if len(counts) - counts.count(len(record)) == 30:
            break
    assert len(counts) < len(paths), "the store has not become full"
    assert set(counts) <= {0, len(record)}
    assert [path.stat().st_size - (CHUNK_SIZE - 100) for path in paths[:len(counts)]] == counts


@pytest.mark.parametrize("mode", CACHE_MODES)
def test_append_after_a_hidden_timeout_fails_once(start_store, mode):
    store = start_store(3, "--io-timeout", "2s", environment=CACHE_MODES[mode])
    pids = [store.get_node(rank)["pid"] for rank in (1, 2)]
    path, data = store.mounts[0] / "log", bytes(256 * MIB)
    flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
    with open_descriptor(path, flags) as writer, ThreadPoolExecutor(1) as thread:

        def interrupt_append():
            os.ftruncate(writer, 0)
            append = thread.submit(os.write, writer, data)
            wait_until(lambda: (store.mounts[1] / "log").stat().st_size > 2 * MIB)
            with pause_process(*pids):
                count = append.result()
            store.wait_until_protected(3)
            return count < len(data)

        wait_until(interrupt_append, 120)
        with pytest.raises(OSError) as failure:
            thread.submit(os.write, writer, b"rest").result()
        assert failure.value.errno in (errno.EIO, errno.EROFS)
        assert thread.submit(os.write, writer, b"next").result() == 4
