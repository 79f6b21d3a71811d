"""Creates whose round trips run outside the directory's lock while other threads wait for it."""

import contextlib
import errno
import fcntl
import os
import stat
import struct
import threading
import time

import pytest

from support.client import Client, call_concurrently
from support.inotify import add_watch, read_events
from support.posix import expect_errno, open_descriptor
from support.system import PRELOAD_PREFIX, pause_process, wait_until

pytest_plugins = ["posix_fixtures"]
pytestmark = pytest.mark.sanitizer

# See src/frontend/fuse/mount/announced_call.h.
ANNOUNCE_CALL_COMMAND = 0x41104DD2
CREATE_AHEAD_COMMAND = 0x40084DD3
KIND_NONE, KIND_CREATE, KIND_UNLINK = 0, 1, 2
CREATE_FLAGS = os.O_WRONLY | os.O_CREAT
RIVAL_COUNT = 64


def announce_call(directory, kind, name=""):
    fcntl.ioctl(directory, ANNOUNCE_CALL_COMMAND, struct.pack("QQ256s", kind, 0, name.encode()))


@contextlib.contextmanager
def announce_rivals(path):
    """Makes the node defer its creates: many threads announce one, and never make it."""
    with open_descriptor(path, os.O_DIRECTORY) as directory:
        for index in range(RIVAL_COUNT):
            thread = threading.Thread(target=announce_call,
                                      args=[directory, KIND_CREATE, f"rival{index}"])
            thread.start()
            thread.join()
        yield


def create_ahead(name, mode=0o666):
    """Makes the library's calls up to its last open. Returns the directory's descriptor."""
    directory = os.open(".", os.O_DIRECTORY)
    announce_call(directory, KIND_CREATE, name)
    with expect_errno(errno.EINPROGRESS):
        os.open(name, CREATE_FLAGS | os.O_EXCL, mode)
    fcntl.ioctl(directory, CREATE_AHEAD_COMMAND, struct.pack("Q", os.fstat(directory).st_ino))
    return directory


def finish_create(name, data):
    with open_descriptor(name, CREATE_FLAGS | os.O_APPEND) as descriptor:
        os.write(descriptor, data)
        return os.fstat(descriptor)


def write_new_file(name, mode=0o666):
    """Returns whether the file has got the lowest free descriptor."""
    with open_descriptor("/", os.O_PATH) as lowest_descriptor:
        pass
    descriptor = os.open(name, CREATE_FLAGS | os.O_TRUNC, mode)
    os.write(descriptor, b"data")
    os.close(descriptor)
    return descriptor == lowest_descriptor


def check_unlocked(directory):
    """A name that is too long is refused without another node, but under the lock."""
    with expect_errno(errno.ENAMETOOLONG):
        os.mkdir(directory / ("x" * 256))


@pytest.mark.parametrize("function", [write_new_file, os.unlink])
def test_first_call_of_a_process_does_not_lock_its_directory(start_store, function):
    store = start_store(2)
    (store.mounts[0] / "old").touch()
    with Client(store.mounts[0], PRELOAD_PREFIX) as client, announce_rivals(store.mounts[0]):
        client.call(os.getpid)
        with pause_process(store.get_node(1)["pid"]):
            client.start_call(function, "old" if function is os.unlink else "new")
            time.sleep(0.1)
            check_unlocked(store.mounts[0])
        client.finish_call()
    assert sorted(os.listdir(store.mounts[1])) == ([] if function is os.unlink else ["new", "old"])


def test_deferred_create_has_the_results_of_a_plain_one(directories):
    (directories[1] / "inner").mkdir()
    (directories[1] / "existing").write_bytes(b"earlier contents")
    instance, _ = add_watch(directories[0] / "inner")
    with (open(instance, "rb"), Client(directories[0], PRELOAD_PREFIX) as client,
          announce_rivals(directories[0])):
        client.call(os.umask, 0o027)
        assert client.call(write_new_file, "inner/file", 0o444)
        assert read_events(instance) == ["create file", "modify file", "close_write file"]
        assert client.call(write_new_file, "existing")
    assert stat.S_IMODE((directories[1] / "inner/file").stat().st_mode) == 0o440
    for name in ("inner/file", "existing"):
        assert (directories[1] / name).read_bytes() == b"data"


@pytest.mark.parametrize("rank", [0, 1])
def test_open_gets_a_file_that_another_process_has_written_since(directories, rank):
    with Client(directories[0]) as client, announce_rivals(directories[0]):
        client.call(create_ahead, "file")
        with open(directories[rank] / "file", "wb", buffering=0) as other:
            other.write(b"first")
            os.fsync(other)
            os.chmod(other.name, 0o444)
            assert client.call(finish_create, "file", b"second").st_size == 11
            assert os.readlink(f"/proc/self/fd/{other.fileno()}") == other.name
    assert (directories[2] / "file").read_bytes() == b"firstsecond"


@pytest.mark.parametrize("rank", [0, 1])
def test_open_gets_a_file_that_has_been_replaced_since(directories, rank):
    with Client(directories[0]) as client, announce_rivals(directories[0]):
        client.call(create_ahead, "file")
        (directories[rank] / "file").rename(directories[rank] / "moved")
        (directories[rank] / "file").write_bytes(b"successor")
        client.call(finish_create, "file", b"data")
    for directory in directories:
        assert [(directory / name).read_bytes() for name in ("moved", "file")] == [
            b"data", b"successor"]


def test_watcher_without_the_library_sees_a_create_that_another_process_has_found(directories):
    instance, _ = add_watch(directories[0])
    with open(instance, "rb"), Client(directories[0]) as client, announce_rivals(directories[0]):
        client.call(create_ahead, "file")
        (directories[0] / "file").stat()
        client.call(finish_create, "file", b"data")
        assert "create file" in read_events(instance)


def remove_ahead(name):
    """Makes the library's calls up to its unlink."""
    directory = os.open(".", os.O_DIRECTORY)
    fcntl.ioctl(directory, ANNOUNCE_CALL_COMMAND,
                struct.pack("QQ256s", KIND_UNLINK, os.fstat(directory).st_ino, name.encode()))


def announce_and_unlink(name):
    """The library itself omits the announcement while another test changes the mount table."""
    with contextlib.suppress(OSError):
        remove_ahead(name)
    os.unlink(name)


def open_and_get_path(name):
    return os.readlink(f"/proc/self/fd/{os.open(name, os.O_RDONLY)}")


@pytest.mark.parametrize("function", [
    open_and_get_path, announce_and_unlink,
    pytest.param(os.unlink, marks=pytest.mark.xfail(
        strict=True, raises=AssertionError,
        reason="a plain unlink holds the directory's lock, which the create needs"))])
def test_use_of_a_deferred_file_follows_its_create_event(directories, function):
    instance, _ = add_watch(directories[0])
    with (open(instance, "rb"), Client(directories[0]) as creator,
          Client(directories[0]) as other, announce_rivals(directories[0])):
        other.call(open_and_get_path, ".")
        creator.call(create_ahead, "file")
        other.start_call(function, "file")
        if function is os.unlink:
            other.finish_call()
        time.sleep(0.1)
        creator.call(finish_create, "file", b"")
        result = other.finish_call() if function is not os.unlink else None
        events = [event for event in read_events(instance) if event != "close_write file"]
    if function is not open_and_get_path:
        assert events == ["create file", "delete file"]
    else:
        assert (events, result) == (["create file"], str(directories[0] / "file"))


def finish_removal(name):
    with contextlib.suppress(InterruptedError):  # The daemon protects a successor.
        os.unlink(name)


def create_exclusively(name):
    os.close(os.open(name, CREATE_FLAGS | os.O_EXCL))


@pytest.mark.parametrize("rank, prefix", [
    (0, PRELOAD_PREFIX), (1, PRELOAD_PREFIX),
    pytest.param(0, (), marks=pytest.mark.xfail(
        strict=True, raises=AssertionError,
        reason="a plain create holds the directory's lock, which the unlink needs"))],
    ids=["cached", "uncached", "plain"])
def test_create_follows_the_event_of_an_announced_unlink(directories, rank, prefix):
    for name in ("file", "other"):
        (directories[rank] / name).touch()
    instance, _ = add_watch(directories[0])
    with (open(instance, "rb"), Client(directories[0]) as remover,
          Client(directories[0], prefix) as creator):
        with expect_errno(errno.EEXIST):  # A failure must not end the announcements.
            creator.call(create_exclusively, "other")
        remover.call(remove_ahead, "file")
        creator.start_call(create_exclusively, "file")
        if not prefix:
            wait_until((directories[2] / "file").exists)
        time.sleep(0.1)
        remover.call(finish_removal, "file")
        creator.finish_call()
        assert read_events(instance) == ["delete file", "create file", "close_write file"]
    assert (directories[2] / "file").exists()


@pytest.mark.parametrize("is_killed", [False, True])
def test_file_of_a_process_that_dies_before_its_open_is_partial(start_store, tmp_path, is_killed):
    store = start_store()
    with Client(store.mounts[0]) as client, announce_rivals(store.mounts[0]):
        directory = client.call(create_ahead, "file")
        if not is_killed:
            client.call(announce_call, directory, KIND_NONE)
    time.sleep(0.2)  # No call waits for the release of the directory.
    store.run_cli("stage-out", "/", tmp_path / "archive", expected_code=int(is_killed))
    (store.mounts[1] / "file").write_bytes(b"retry")
    store.run_cli("stage-out", "/", tmp_path / "archive")
    assert (tmp_path / "archive/file").read_bytes() == b"retry"


def claim_names(index, names):
    claimed = []
    for name in names[index:] + names[:index]:
        with contextlib.suppress(FileExistsError), open(name, "x") as file:
            claimed.append(name)
            file.write(str(index))
    return claimed


def test_each_name_has_one_creator(directories):
    names = [str(index) for index in range(60)]
    with contextlib.ExitStack() as stack:
        prefix = ["env", "MAYFLY_FAST_PATHS=always", *PRELOAD_PREFIX]
        clients = [stack.enter_context(Client(directory, prefix))
                   for directory in directories[:2] * 3]
        for directory in directories[:2]:
            stack.enter_context(announce_rivals(directory))
        claims = call_concurrently(clients, claim_names, names)
    assert sorted(sum(claims, [])) == sorted(names)
    for index, claimed in enumerate(claims):
        assert all((directories[2] / name).read_text() == str(index) for name in claimed)
