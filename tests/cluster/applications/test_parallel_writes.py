"""Overwrites of one file by several threads of a node."""

import contextlib
import os

import pytest

from support.posix import KIB, open_descriptor, repeat_in_background

WRITER_COUNT = 4
SLAB_SIZE = 47 * KIB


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
