"""A preloaded process opens unchanged files on the read mount, with the main mount's results."""

import ctypes
import fcntl
import mmap
import os
import re
import subprocess

import pytest

from support.client import Client, read_file
from support.preload import FAST_PATH_PREFIX, run_without_daemon
from support.system import wait_until

pytestmark = pytest.mark.sanitizer

CONTENTS = bytes(range(256)) * 160
LIBC = ctypes.CDLL("libc.so.6", use_errno=True)  # Its calls bypass the library.


@pytest.fixture
def live_store(start_store):
    store = start_store()
    (store.mounts[1] / "tree").mkdir()
    (store.mounts[1] / "tree/file").write_bytes(CONTENTS)
    return store


@pytest.fixture
def client(live_store):
    with Client(live_store.mounts[0], FAST_PATH_PREFIX) as preloaded_client:
        yield preloaded_client


def is_on_read_mount(descriptor):
    """The library's `readlink` would move the descriptor."""
    link = ctypes.create_string_buffer(4096)
    assert LIBC.readlink(f"/proc/self/fd/{descriptor}".encode(), link, len(link)) > 0
    return re.fullmatch(rb"/[0-9a-f]+\.[0-9a-f]+( \(deleted\))?", link.value) is not None


def open_on_read_mount():
    """The writer's node may leave the file some time after its close."""
    def try_open():
        descriptor = os.open("tree/file", os.O_RDONLY)
        return descriptor if is_on_read_mount(descriptor) else os.close(descriptor)

    descriptors = []
    wait_until(lambda: descriptors.append(try_open()) or descriptors[-1])
    return descriptors[-1]


def read_as_tifffile():
    with open("tree/file", "rb") as file:
        size = file.seek(0, os.SEEK_END)
        file.seek(0)
        return os.fstat(file.fileno()).st_size, size, file.isatty(), file.read(8) + file.read()


def test_repeated_open_and_read_send_no_request(live_store, client):
    client.call(os.close, client.call(open_on_read_mount))
    result = client.call(run_without_daemon, live_store.get_node(0)["pid"], read_as_tifffile)
    assert result == (len(CONTENTS), len(CONTENTS), False, CONTENTS)


def describe_descriptor():
    descriptor = open_on_read_mount()
    duplicate = os.dup(descriptor)
    return (os.fstat(descriptor), os.fstat(duplicate), fcntl.fcntl(descriptor, fcntl.F_GETFL),
            os.lseek(descriptor, -1, os.SEEK_END))


def test_descriptor_has_the_status_of_its_path(live_store, client):
    path = live_store.mounts[0] / "tree/file"
    status, duplicate_status, flags, position = client.call(describe_descriptor)
    assert status == duplicate_status == path.stat()
    with open(path, "rb") as file:
        assert flags == fcntl.fcntl(file, fcntl.F_GETFL)
    assert position == len(CONTENTS) - 1


def read_around_child():
    descriptor = open_on_read_mount()
    first_part = os.read(descriptor, 10)
    child_part = subprocess.check_output(["dd", "bs=10", "count=1", "status=none"],
                                         stdin=descriptor, env={"PATH": os.environ["PATH"]})
    return first_part + child_part + os.read(descriptor, 10)


def test_child_without_the_library_shares_the_offset(client):
    assert client.call(read_around_child) == CONTENTS[:30]


def test_descriptor_outlives_an_unlink(live_store, client):
    descriptor = client.call(open_on_read_mount)
    (live_store.mounts[2] / "tree/file").unlink()
    assert client.call(os.pread, descriptor, len(CONTENTS), 0) == CONTENTS
    assert client.call(os.fstat, descriptor).st_nlink == 0
    with pytest.raises(FileNotFoundError):
        client.call(read_file, "tree/file")


@pytest.mark.parametrize("writer_index", [0, 2])
def test_descriptor_shows_a_later_writer(live_store, client, writer_index):
    descriptor = client.call(open_on_read_mount)
    for _ in range(3):
        assert client.call(os.pread, descriptor, len(CONTENTS), 0) == CONTENTS
    new_contents = CONTENTS[::-1] + b"more"
    with open(live_store.mounts[writer_index] / "tree/file", "r+b") as file:
        file.write(new_contents)
    assert client.call(os.lseek, descriptor, 0, os.SEEK_END) == len(new_contents)
    assert client.call(os.pread, descriptor, 2 * len(CONTENTS), 0) == new_contents
    assert client.call(read_file, "tree/file") == new_contents


def store_beside_mapping():
    with mmap.mmap(open_on_read_mount(), 0, prot=mmap.PROT_READ) as reader:
        first_byte = reader[1]
        with open("tree/file", "r+b") as file, mmap.mmap(file.fileno(), 0) as writer:
            writer[1] = 77
            return first_byte, reader[1]


def test_mapping_shows_the_stores_of_a_later_mapping(client):
    assert client.call(store_beside_mapping) == (1, 77)


def change_attributes():
    descriptor = open_on_read_mount()
    os.fchmod(descriptor, 0o400)
    os.utime(descriptor, (1, 2))
    os.fsync(descriptor)


def test_attributes_change_through_a_descriptor(live_store, client):
    client.call(change_attributes)
    status = (live_store.mounts[2] / "tree/file").stat()
    assert (status.st_mode & 0o777, status.st_mtime) == (0o400, 2)


def is_locked(path, lock_function):
    with open(path, "r+b") as file:
        try:
            lock_function(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


@pytest.mark.parametrize("lock_function", [fcntl.flock, fcntl.lockf])
def test_lock_ends_with_its_killed_holder(live_store, client, lock_function):
    path = live_store.mounts[2] / "tree/file"
    with Client(live_store.mounts[0], FAST_PATH_PREFIX) as other_reader:
        other_reader.call(open_on_read_mount)
        descriptor = client.call(open_on_read_mount)
        assert client.call(os.read, descriptor, 10) == CONTENTS[:10]
        client.call(lock_function, descriptor, fcntl.LOCK_SH)
        assert client.call(os.read, descriptor, 10) == CONTENTS[10:20]
        assert is_locked(path, lock_function)
        client.kill_process()
        wait_until(lambda: not is_locked(path, lock_function))


def test_lock_of_a_second_descriptor_keeps_the_record_lock_of_the_first(live_store, client):
    descriptors = [client.call(open_on_read_mount) for _ in range(2)]
    client.call(fcntl.lockf, descriptors[0], fcntl.LOCK_SH)
    client.call(fcntl.flock, descriptors[1], fcntl.LOCK_SH)
    assert is_locked(live_store.mounts[2] / "tree/file", fcntl.lockf)
    client.call(os.close, descriptors[1])
    assert not is_locked(live_store.mounts[2] / "tree/file", fcntl.lockf)


def lock_duplicated_descriptor(client):
    descriptor = client.call(open_on_read_mount)
    duplicate = client.call(os.dup, descriptor)
    client.call(fcntl.flock, descriptor, fcntl.LOCK_SH)
    client.call(os.close, descriptor)
    return duplicate


def test_flock_of_a_duplicated_descriptor_lasts_until_its_last_close(live_store, client):
    path = live_store.mounts[2] / "tree/file"
    duplicate = lock_duplicated_descriptor(client)
    assert is_locked(path, fcntl.flock)
    client.call(os.close, duplicate)
    wait_until(lambda: not is_locked(path, fcntl.flock))


def test_flock_of_a_duplicated_descriptor_ends_beside_another_reader(live_store, client):
    client.call(open_on_read_mount)
    client.call(os.close, lock_duplicated_descriptor(client))
    assert not is_locked(live_store.mounts[2] / "tree/file", fcntl.flock)


def test_descriptor_link_names_the_path(live_store, client):
    descriptor = client.call(open_on_read_mount)
    link = client.call(os.readlink, f"/proc/self/fd/{descriptor}")
    assert link == str(live_store.mounts[0] / "tree/file")
