"""Open bugs: what works only without the preload library. See journal/bugs."""

import contextlib
import fcntl
import os
import resource
import signal

import pytest

from support.client import Client
from support.expected_failures import require_success
from support.inotify import add_watch, read_events
from support.preload import FAST_PATH_PREFIX
from support.store import Store

from .test_read_mount_opens import CONTENTS, open_on_read_mount
from .test_shared_memory_writes import open_writer


def expect_failure(reason, is_strict=True):
    return pytest.mark.xfail(strict=is_strict, raises=AssertionError, reason=reason)


@pytest.fixture(scope="module")
def mount(tmp_path_factory):
    with Store(tmp_path_factory.mktemp("library_limits") / "store") as store:
        store.start(2)
        yield store.mounts[0]


@pytest.fixture
def client(mount):
    with Client(mount, FAST_PATH_PREFIX) as process:
        yield process


@expect_failure("a write through shared memory raises no event", is_strict=False)
def test_watcher_without_the_library_gets_an_event_for_each_write(client, mount):
    with require_success():
        descriptor = client.call(open_writer, name="watched")
        instance, _ = add_watch(mount / "watched")
    with open(instance, "rb"):
        client.call(os.pwrite, descriptor, b"x", 0)
        assert read_events(instance) == ["modify"]


def is_fifo_signalled():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
    os.mkfifo("fifo")
    descriptor = os.open("fifo", os.O_RDWR)
    fcntl.fcntl(descriptor, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_ASYNC)
    os.write(descriptor, b"x")
    return signal.SIGIO in signal.sigpending()


@expect_failure("the library's own O_ASYNC keeps F_SETFL from registering the descriptor")
def test_fifo_sends_sigio(client):
    assert client.call(is_fifo_signalled)


def try_lock_at_descriptor_limit(descriptor):
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    with contextlib.suppress(OSError):
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        return True
    return False


@expect_failure("the move to the main mount needs a free descriptor", is_strict=False)
def test_lock_succeeds_without_a_free_descriptor(client, mount):
    (mount / "tree").mkdir()
    (mount / "tree/file").write_bytes(CONTENTS)
    with require_success():
        descriptor = client.call(open_on_read_mount)
    assert client.call(try_lock_at_descriptor_limit, descriptor)
