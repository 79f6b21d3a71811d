"""Overwrites of one file by several threads of a node, which Linux 6.2 can run in parallel."""

import contextlib
import os
import signal
import threading
from pathlib import Path

import pytest

from support.posix import KIB, open_descriptor, repeat_in_background
from support.system import wait_until

WRITER_COUNT = 4
SLAB_SIZE = 47 * KIB


def read_thread_state(thread):
    return Path(f"/proc/self/task/{thread.native_id}/stat").read_text().rsplit(")")[-1].split()[0]


@pytest.mark.skipif(
    tuple(map(int, os.uname().release.split(".")[:2])) < (6, 2), reason="needs Linux 6.2")
def test_overwrites_reach_the_daemon_together(start_store):
    store = start_store(3)
    path, daemon_pid = store.mounts[0] / "file", store.get_node(0)["pid"]
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as creator:
        os.ftruncate(creator, WRITER_COUNT)
    with open_descriptor(path, os.O_WRONLY) as writer:
        os.pwrite(writer, b".", 0)  # The kernel asks for an extended attribute only once.
        threads = [threading.Thread(target=os.pwrite, args=(writer, b"x", offset))
                   for offset in range(WRITER_COUNT)]
        store.pause_node(0)
        try:
            for thread in threads:
                thread.start()
            # The wait for a reply is interruptible, and that for the inode lock is not.
            wait_until(lambda: {read_thread_state(thread) for thread in threads} == {"S"})
        finally:
            # `resume_node` starts a process, whose close of `writer` would wait for the daemon.
            os.kill(daemon_pid, signal.SIGCONT)
        for thread in threads:
            thread.join()
    assert path.read_bytes() == b"x" * WRITER_COUNT


@pytest.mark.sanitizer
def test_overwrites_continue_while_the_daemon_opens_the_file(start_store):
    """A reader and another node's truncate make the daemon open it through its own mount."""
    store = start_store(3)
    file_size = WRITER_COUNT * SLAB_SIZE
    expected = b"".join(bytes([index]) * SLAB_SIZE for index in range(WRITER_COUNT))
    for round_index in range(30):
        local_path, remote_path = (mount / f"file{round_index}" for mount in store.mounts[:2])
        remote_path.write_bytes(expected + b"tail")
        with contextlib.ExitStack() as stack:
            writer = stack.enter_context(open_descriptor(local_path, os.O_WRONLY))
            for offset in range(0, file_size, SLAB_SIZE):
                slab = expected[offset:offset + SLAB_SIZE]
                stack.enter_context(repeat_in_background(
                    lambda slab=slab, offset=offset: os.pwrite(writer, slab, offset)))
            if round_index % 2:
                assert local_path.read_bytes() == expected + b"tail"
            os.truncate(remote_path, file_size)
            assert local_path.stat().st_size == file_size
            assert local_path.read_bytes() == expected
