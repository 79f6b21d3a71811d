"""Descriptors of the read mount, used without the preload library."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import random
import sys
import time
from pathlib import Path

import pytest

from support.client import Client, call_concurrently, write_file
from support.posix import KIB, expect_errno, map_beyond_end, map_file, open_descriptor
from support.races import count_rounds, repeat_in_processes
from support.store import Store
from support.system import PRELOAD_PREFIX, pause_process, wait_until

FILE_SERIAL_BITS = 44
MAX_VERSION = 200
AT_EMPTY_PATH, AT_STATX_DONT_SYNC = 0x1000, 0x4000
MAPPING_FLAGS = os.O_RDONLY | os.O_ASYNC | os.O_APPEND | os.O_DSYNC | os.O_NOFOLLOW


def get_file_id(path):
    """The inverse of `get_inode_number` in src/fs/api/posix_attributes.h."""
    number = file_id = os.stat(path).st_ino
    for index, source in enumerate(range(FILE_SERIAL_BITS - 1, 64)):
        file_id ^= (number >> source & 1) << (31 - index)
    return file_id


class ReadMount:
    """Reaches the read mount of a node through its daemon's descriptors."""

    def __init__(self, store, rank):
        self.mount, self.pid = store.mounts[rank], store.get_node(rank)["pid"]
        links = {}
        for link in Path(f"/proc/{self.pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                links[os.readlink(link)] = link
        self.root = links["/"]
        self.id_directory = next(link for name, link in links.items() if ".mayfly-files" in name)

    def find_path(self, name):
        """Returns the path of the file's present version, or None."""
        file_id = get_file_id(self.mount / name)
        for version in range(MAX_VERSION):
            path = self.root / f"{file_id:x}.{version:x}"
            with contextlib.suppress(FileNotFoundError), open_descriptor(path, os.O_PATH):
                return path
        return None

    def wait_for_path(self, name):
        """A writer's registration outlasts its close."""
        return wait_until(lambda: self.find_path(name))

    def open_file(self, name):
        return open_descriptor(self.wait_for_path(name), os.O_RDONLY)


@pytest.fixture(scope="module")
def shared_store(tmp_path_factory):
    with Store(tmp_path_factory.mktemp("read_mount") / "store") as store:
        store.start(3)
        yield store


@pytest.fixture
def read_mount(shared_store):
    return ReadMount(shared_store, 0)


@pytest.fixture
def paths(shared_store, request):
    """A file with b"old", on each node."""
    paths = [mount / request.node.name for mount in shared_store.mounts]
    paths[2].write_bytes(b"old")
    return paths


def test_only_the_main_mounts_are_attached(shared_store):
    mount_table = Path("/proc/self/mountinfo").read_text()
    assert [mount_table.count(f" {mount} ") for mount in shared_store.mounts] == [1, 1, 1]


def test_descriptor_has_the_attributes_and_bytes(read_mount, paths):
    with read_mount.open_file(paths[0].name) as descriptor:
        assert os.read(descriptor, 10) == b"old"
        status, expected = os.fstat(descriptor), paths[0].stat()
        assert (status[:2], status[3:]) == (expected[:2], expected[3:])
        assert os.fstatvfs(descriptor).f_blocks > 0


def test_repeated_open_and_close_send_no_request(start_store):
    store = start_store(2)
    (store.mounts[1] / "file").write_bytes(b"old")
    read_mount = ReadMount(store, 0)
    path = read_mount.wait_for_path("file")
    os.close(os.open(path, os.O_RDONLY))
    with pause_process(read_mount.pid):
        os.close(os.open(path, os.O_RDONLY))


def test_file_with_a_writer_has_no_name(read_mount, paths):
    path = read_mount.wait_for_path(paths[0].name)
    with open_descriptor(paths[1], os.O_WRONLY):
        wait_until(lambda: not path.exists())
        assert read_mount.find_path(paths[0].name) is None


def test_descriptor_outlasts_the_unlink(read_mount, paths):
    with read_mount.open_file(paths[0].name) as descriptor:
        paths[1].unlink()
        time.sleep(1.5)  # Exceeds the interval at which orphans are polled.
        assert os.read(descriptor, 10) == b"old"
        assert os.fstat(descriptor).st_nlink == 0


@pytest.mark.parametrize("rank", [0, 1], ids=["local", "remote"])
def test_cached_name_keeps_no_unlinked_file(read_mount, paths, rank):
    path = read_mount.wait_for_path(paths[0].name)
    id_path = read_mount.id_directory / path.stem
    assert path.read_bytes() == b"old"
    paths[rank].unlink()
    wait_until(lambda: not os.path.exists(path) and not os.path.exists(id_path), 10)


@pytest.mark.parametrize("rank", [0, 1], ids=["local", "remote"])
def test_read_follows_a_later_writer(read_mount, paths, rank):
    with read_mount.open_file(paths[0].name) as reader:
        assert os.pread(reader, 10, 0) == b"old"
        with open_descriptor(paths[rank], os.O_WRONLY) as writer:
            for contents in (b"new", b"longer", b"x" * 9000, b"y" * 5000, b"z", b""):
                os.pwrite(writer, contents, 0)
                if os.fstat(writer).st_size > len(contents):
                    os.ftruncate(writer, len(contents))
                assert os.pread(reader, 16 * KIB, 0) == contents
                assert os.lseek(reader, 0, os.SEEK_END) == len(contents)


def test_read_shows_the_stores_of_a_local_mapping(read_mount, paths):
    with read_mount.open_file(paths[0].name) as reader, map_file(paths[0]) as mapping:
        for contents in (b"one", b"two"):
            mapping[:] = contents
            assert os.pread(reader, 10, 0) == contents


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the mounts share no pages")
def test_mapping_shows_the_stores_of_a_local_mapping(read_mount, paths):
    with map_file(read_mount.wait_for_path(paths[0].name), mmap.ACCESS_READ) as reader:
        with map_file(paths[0]) as writer:
            old_contents = reader[:]
            writer[:] = b"new"
            assert (old_contents, reader[:]) == (b"old", b"new")


@pytest.mark.parametrize("rank", [0, 1], ids=["local", "remote"])
def test_mapping_follows_a_later_writers_close(read_mount, paths, rank):
    write_file(paths[2], bytes(mmap.PAGESIZE - 3), "ab")
    with read_mount.open_file(paths[0].name) as descriptor:
        address = map_beyond_end(descriptor, 2 * mmap.PAGESIZE, mmap.PROT_READ)
    try:
        assert ctypes.string_at(address, 3) == b"old"
        for value in b"ab":
            contents = bytes([value]) * 2 * mmap.PAGESIZE
            write_file(paths[rank], contents, "r+b")
            assert ctypes.string_at(address, len(contents)) == contents
    finally:
        ctypes.CDLL(None).munmap(ctypes.c_void_p(address), ctypes.c_size_t(2 * mmap.PAGESIZE))


@pytest.mark.parametrize("rank", [0, 1], ids=["local", "remote"])
def test_followers_read_no_padding(read_mount, paths, rank):
    def check_tail():
        assert 0 not in os.pread(reader, 8 * KIB, max(os.fstat(reader).st_size - 100, 0))

    with read_mount.open_file(paths[0].name) as reader:
        with open_descriptor(paths[rank], os.O_WRONLY | os.O_APPEND) as writer:
            with repeat_in_processes(check_tail, check_tail, lambda: os.utime(paths[0])):
                for round_count in count_rounds():
                    os.write(writer, b"record\n")
                    assert os.pread(reader, KIB, 7 * round_count - 4) == b"record\n"


def get_kernel_size(descriptor):
    """Returns `stx_size` without a request."""
    status = ctypes.create_string_buffer(256)
    assert ctypes.CDLL(None).statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0,
                                   status) == 0
    return int.from_bytes(status[40:48], sys.byteorder)


def test_size_rises_only_once_the_last_page_has_no_reference(read_mount, paths):
    """A pipe holds the page, like a `read` that is descheduled before it loads the size."""
    pipe_reader, pipe_writer = os.pipe()
    with read_mount.open_file(paths[0].name) as descriptor, Client(paths[1].parent) as writer:
        with open(pipe_reader), open(pipe_writer, "w"):
            assert os.splice(descriptor, pipe_writer, 3) == 3
            writer.start_call(write_file, paths[1].name, b"new", "ab")
            wait_until(lambda: paths[2].stat().st_size == 6)
            time.sleep(0.3)  # The writer's close reaches the read mount.
            assert get_kernel_size(descriptor) == 3
        writer.finish_call()
        assert get_kernel_size(descriptor) == 6
        assert os.pread(descriptor, 10, 0) == b"oldnew"


def test_reads_end_beside_truncates(read_mount, paths):
    def rewrite_file():
        os.pwrite(writer, b"x" * 8700, 0)
        os.ftruncate(writer, random.randrange(8700))

    def read_file():
        return os.pread(reader, 16 * KIB, 0)

    with read_mount.open_file(paths[0].name) as reader:
        with open_descriptor(paths[1], os.O_WRONLY) as writer:
            with repeat_in_processes(read_file, read_file):
                for _ in count_rounds():
                    rewrite_file()
                    assert read_file() == b"x" * os.fstat(writer).st_size


def is_lockable(path, lock_file):
    with open_descriptor(path, os.O_RDWR) as descriptor, contextlib.suppress(BlockingIOError):
        lock_file(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    return False


@pytest.mark.parametrize("lock_file", [fcntl.flock, fcntl.lockf])
def test_lock_lasts_until_the_unlock_or_the_holders_death(read_mount, paths, lock_file):
    with Client(read_mount.mount) as holder:
        descriptor = holder.call(os.open, read_mount.wait_for_path(paths[0].name), os.O_RDONLY)
        holder.call(lock_file, descriptor, fcntl.LOCK_SH)
        assert not is_lockable(paths[1], lock_file)
        holder.call(lock_file, descriptor, fcntl.LOCK_UN)
        assert is_lockable(paths[1], lock_file)
        holder.call(lock_file, descriptor, fcntl.LOCK_SH)
        with read_mount.open_file(paths[0].name):
            assert not is_lockable(paths[1], lock_file)
            holder.kill_process()
            wait_until(lambda: is_lockable(paths[1], lock_file), 10)


def test_mapping_by_id_shares_its_pages_and_keeps_record_locks(read_mount, paths):
    id_path = read_mount.id_directory / f"{get_file_id(paths[0]):x}"
    with open_descriptor(paths[0], os.O_RDWR) as writer:
        fcntl.lockf(writer, fcntl.LOCK_EX)
        with open_descriptor(id_path, MAPPING_FLAGS) as descriptor:
            reader = mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ)
        assert not is_lockable(paths[1], fcntl.lockf)
        with reader, mmap.mmap(writer, 0) as mapping:
            assert reader[:] == b"old"
            mapping[:] = b"new"
            assert reader[:] == b"new"


def lock_and_open(path):
    os.setsid()
    fcntl.flock(os.open("lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    return os.open(path, os.O_RDONLY)


def test_descriptor_outlasts_a_pause_and_is_fenced(start_store):
    store = start_store(3)
    for name in ("changed", "unlinked"):
        (store.mounts[1] / name).write_bytes(b"old")
    read_mount = ReadMount(store, 0)
    with read_mount.open_file("changed") as changed, read_mount.open_file("unlinked") as unlinked:
        with Client(store.mounts[0]) as holder:
            fenced = holder.call(lock_and_open, read_mount.wait_for_path("unlinked"))
            assert os.pread(changed, 10, 0) == b"old"
            with pause_process(read_mount.pid):
                (store.mounts[1] / "changed").write_bytes(b"newer")
                (store.mounts[1] / "unlinked").unlink()
                with open(store.mounts[1] / "lock") as lock_file:
                    fcntl.flock(lock_file, fcntl.LOCK_EX)
            assert os.pread(changed, 10, 0) == b"newer"
            assert os.pread(unlinked, 10, 0) == b"old"
            with expect_errno(errno.EIO):
                holder.call(os.pread, fenced, 10, 0)


def test_cached_names_leave_memory_for_further_files(start_store):
    """The handles of all files would exceed the spare memory, and a LOOKUP would then fail."""
    store = start_store(2, "--memory", "64M")
    names = [str(index) for index in range(2000)]
    for name in names:
        (store.mounts[1] / name).write_bytes(b"old")
    read_mount = ReadMount(store, 0)
    with read_mount.open_file(names[0]) as descriptor:
        for name in names:
            assert read_mount.wait_for_path(name).read_bytes() == b"old"
        assert os.read(descriptor, 10) == b"old"


def map_first_page(path):
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        address = map_beyond_end(descriptor, mmap.PAGESIZE, mmap.PROT_READ)
    assert ctypes.string_at(address, 3) == b"old"
    return address


def is_page_resident(address):
    residency = ctypes.c_ubyte()
    ctypes.CDLL(None).mincore(ctypes.c_void_p(address), ctypes.c_size_t(1), ctypes.byref(residency))
    return bool(residency.value & 1)


def test_node_without_a_lease_drops_the_pages(start_store):
    store = start_store(3)
    (store.mounts[1] / "file").write_bytes(b"old")
    pids = [store.get_node(rank)["pid"] for rank in (1, 2)]
    with Client(store.mounts[0]) as reader:
        address = reader.call(map_first_page, ReadMount(store, 0).wait_for_path("file"))
        assert reader.call(is_page_resident, address)
        with pause_process(*pids):
            wait_until(lambda: not reader.call(is_page_resident, address), 20)


def test_dead_daemon_fails_the_descriptor(start_store):
    store = start_store(3)
    (store.mounts[1] / "file").write_bytes(b"old")
    with ReadMount(store, 0).open_file("file") as descriptor:
        assert os.pread(descriptor, 10, 0) == b"old"
        store.kill_node(0)
        with pytest.raises(OSError, match="not connected|abort"):
            for _ in count_rounds():
                os.pread(descriptor, 10, 0)


def rewrite_or_read_files(index, mounts, deadline):
    """Returns the duration of the longest rewrite."""
    longest_seconds = 0.0
    while (start_time := time.monotonic()) < deadline:
        if index < 4:
            path = random.choice(mounts) / str(random.randrange(index, 8, 4))
            path.write_bytes(bytes(random.randrange(1, 300 * KIB)))
            longest_seconds = max(longest_seconds, time.monotonic() - start_time)
            (mounts[0] / path.name).read_bytes()
        else:
            with open_descriptor(mounts[0] / str(random.randrange(8)), os.O_RDONLY) as reader:
                os.pread(reader, 64 * KIB, random.randrange(200 * KIB))
                time.sleep(random.random() / 100)
    return longest_seconds


def test_resize_does_not_wait_for_a_forgotten_inode(start_store):
    resize_timeout_seconds = 60
    store = start_store(2)
    for index in range(8):
        (store.mounts[1] / str(index)).write_bytes(bytes(300 * KIB))
    prefix = ["env", f"MAYFLY_ROOT={store.mounts[0]}", *PRELOAD_PREFIX]
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(Client(store.directory, prefix)) for _ in range(12)]
        call_concurrently(clients, rewrite_or_read_files, store.mounts, 0)
        durations = call_concurrently(clients, rewrite_or_read_files, store.mounts,
                                      time.monotonic() + 8)
    assert max(durations) < resize_timeout_seconds - 5
