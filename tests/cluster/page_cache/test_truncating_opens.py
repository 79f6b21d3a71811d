"""The kernel sets its size to 0 at an unknown time after the reply to an open with O_TRUNC."""

import contextlib
import mmap
import multiprocessing
import os
import signal

import pytest

from support.posix import map_file, open_descriptor, send_contents, uses_direct_reads
from support.system import wait_until

pytest_plugins = ["posix_fixtures"]

FORK_CONTEXT = multiprocessing.get_context("fork")
BUFFER_COUNT = 256  # One WRITE request holds no more buffers.
CONTENTS = b"a" * 1000


def start_holder(stack, open_file):
    """Calls `open_file` in a child, which keeps its descriptors until `stack` ends. Returns the
    event of that call's return, and a function that ends the child earlier."""
    has_returned, may_exit = FORK_CONTEXT.Event(), FORK_CONTEXT.Event()

    def open_and_wait():
        open_file()
        has_returned.set()
        may_exit.wait()
        os._exit(0)  # See journal/bugs/tests-forked-children-exit-with-1.md.

    def stop_child():
        may_exit.set()
        child.join()
        assert child.exitcode == 0

    child = FORK_CONTEXT.Process(target=open_and_wait)
    child.start()
    stack.callback(stop_child)
    return has_returned, stop_child


@contextlib.contextmanager
def sync_during_truncating_open(paths, buffer_store):
    """Another node syncs `CONTENTS` between the reply to an open of `paths[0]` and its return.
    Yields that node's descriptor, and a function that closes the truncating one.

    The open waits for the inode lock of a `writev`, whose second request waits for a page fault on
    `buffer_store`."""
    def write_buffers():
        os.writev(os.open(paths[0], os.O_WRONLY), [b"a"] * BUFFER_COUNT + [mapping])

    (buffer_store.mounts[1] / "buffer").write_bytes(b"a")
    daemon_id = buffer_store.get_node(0)["pid"]
    with contextlib.ExitStack() as stack:
        mapping = stack.enter_context(map_file(buffer_store.mounts[0] / "buffer", mmap.ACCESS_READ))
        buffer_store.pause_node(0)
        try:
            start_holder(stack, write_buffers)
            wait_until(lambda: paths[2].stat().st_size == BUFFER_COUNT)
            has_opened, stop_opener = start_holder(
                stack, lambda: os.open(paths[0], os.O_WRONLY | os.O_TRUNC))
            wait_until(lambda: paths[2].stat().st_size == 0)
            writer = stack.enter_context(open_descriptor(paths[1], os.O_WRONLY))
            os.pwrite(writer, CONTENTS, 0)
            os.fsync(writer)
        finally:
            os.kill(daemon_id, signal.SIGCONT)
        assert has_opened.wait(30)
        yield writer, stop_opener


def test_later_sync_restores_the_kernel_size(paths, start_store):
    paths[0].touch()
    with open_descriptor(paths[0], os.O_RDONLY) as reader:
        with sync_during_truncating_open(paths, start_store()) as (writer, _):
            os.pwrite(writer, CONTENTS[:1], 0)
            os.fsync(writer)
            assert send_contents(reader) == CONTENTS


def test_close_of_the_truncating_descriptor_restores_the_kernel_size(paths, start_store):
    paths[0].touch()
    with open_descriptor(paths[0], os.O_RDONLY) as reader:
        with sync_during_truncating_open(paths, start_store()) as (_, close_opener):
            close_opener()
            assert send_contents(reader) == CONTENTS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no request follows the open")
def test_kernel_has_the_size_when_the_truncating_open_returns(paths, start_store):
    if not uses_direct_reads(paths[0].with_name("probe")):
        pytest.skip("beside a cached O_RDWR descriptor, the sync waits for the inode lock")
    # The daemon does not poll a file that is open with O_RDWR.
    paths[0].touch()
    with open_descriptor(paths[0], os.O_RDWR) as reader:
        with sync_during_truncating_open(paths, start_store()):
            assert send_contents(reader) == CONTENTS
