"""Calls in which a later WRITE request fails, so that the kernel returns a count and no error."""

import errno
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
            with pause_process(pids[0]), pause_process(pids[1]):
                count = append.result()
            store.wait_until_protected(3)
            return count < len(data)

        wait_until(interrupt_append, 120)
        with pytest.raises(OSError) as failure:
            thread.submit(os.write, writer, b"rest").result()
        assert failure.value.errno in (errno.EIO, errno.EROFS)
        assert thread.submit(os.write, writer, b"next").result() == 4
