"""A descriptor of the read mount moves to the main mount before a use that needs that one."""

import concurrent.futures
import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import resource
import select
import signal
import socket
import struct
import subprocess
import sys
import termios
import threading
import time

import pytest

from support.client import Client, write_file
from support.expected_failures import require_success
from support.posix import expect_errno
from support.preload import FAST_PATH_PREFIX, run_without_daemon
from support.store import Store
from support.system import pause_process, wait_until

from .test_read_mount_opens import CONTENTS, LIBC, is_locked, is_on_read_mount, open_on_read_mount

pytestmark = pytest.mark.sanitizer

AT_EMPTY_PATH = 0x1000
# Runs without the library, on the descriptor in its first argument.
INHERITOR_SCRIPT = """
import mmap, os, sys
descriptor = int(sys.argv[1])
reader = mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
old_byte = reader[1]
with open("tree/file", "r+b") as file, mmap.mmap(file.fileno(), 0) as writer:
    writer[1] = 77
    assert (old_byte, reader[1]) == (1, 77)
assert os.fstat(descriptor).st_dev == os.stat("tree/file").st_dev
assert os.readlink(f"/proc/self/fd/{descriptor}") == os.path.abspath("tree/file")
assert os.read(descriptor, 2) == bytes([10, 11])
os.fchmod(descriptor, 0o600)
"""


@pytest.fixture(scope="module")
def shared_store(tmp_path_factory):
    with Store(tmp_path_factory.mktemp("descriptor_moves") / "store") as store:
        store.start(3)
        yield store


@pytest.fixture
def paths(shared_store, request):
    """`tree/file` of the client's working directory, on each node."""
    paths = [mount / request.node.name / "tree/file" for mount in shared_store.mounts]
    paths[1].parent.mkdir(parents=True)
    paths[1].write_bytes(CONTENTS)
    return paths


@pytest.fixture
def client(paths):
    with Client(paths[0].parents[1], FAST_PATH_PREFIX) as preloaded_client:
        yield preloaded_client


def open_for_inheritor():
    descriptor = open_on_read_mount()
    os.set_inheritable(descriptor, True)
    os.read(descriptor, 10)
    return descriptor, [sys.executable, "-c", INHERITOR_SCRIPT, str(descriptor)]


def start_by_subprocess():
    descriptor, command = open_for_inheritor()
    return subprocess.Popen(command, pass_fds=[descriptor], env={}).pid


def start_by_spawn():
    return os.posix_spawn(sys.executable, open_for_inheritor()[1], {})


def start_by_execve():
    if pid := os.fork():
        return pid
    os.execve(sys.executable, open_for_inheritor()[1], {})


def start_by_execle():
    if pid := os.fork():
        return pid
    command = [argument.encode() for argument in open_for_inheritor()[1]]
    ctypes.CDLL(None).execle(command[0], *command, None, (ctypes.c_char_p * 1)())
    os._exit(2)


def run_inheritor(start_process):
    return os.waitpid(start_process(), 0)[1]


@pytest.mark.parametrize("start_process",
                         [start_by_subprocess, start_by_spawn, start_by_execve, start_by_execle])
def test_program_without_the_library_inherits_the_main_mount(client, start_process):
    assert client.call(run_inheritor, start_process) == 0


def send_one_of_two_descriptors():
    sent, kept = open_on_read_mount(), open_on_read_mount()
    sender, receiver = socket.socketpair()
    socket.send_fds(sender, [b"x"], [sent])
    [received] = socket.recv_fds(receiver, 1, 1)[1]
    return os.read(received, 2) + os.read(sent, 2), *map(is_on_read_mount, (received, kept))


def test_only_a_sent_descriptor_moves(client):
    assert client.call(send_one_of_two_descriptors) == (CONTENTS[:4], False, True)


def read_through_duplicates():
    first = open_on_read_mount()
    second = os.dup(first)
    third = os.dup2(second, 100)
    data = b"".join(os.read(descriptor, 2) for descriptor in (first, second, third))
    os.closerange(third, third + 1)
    os.close(first)
    data += os.read(second, 2)
    os.close(second)
    return data


def test_duplicates_share_the_offset_without_a_request(shared_store, client):
    daemon_pid = shared_store.get_node(0)["pid"]
    assert client.call(run_without_daemon, daemon_pid, read_through_duplicates) == CONTENTS[:8]


@pytest.mark.parametrize("number", [100, 5000])
def test_duplicates_move_together_and_keep_their_flags(client, number):
    client.call(resource.setrlimit, resource.RLIMIT_NOFILE, (8192, 8192))
    descriptor = client.call(open_on_read_mount)
    client.call(fcntl.fcntl, descriptor, fcntl.F_SETFL, os.O_NONBLOCK)
    flags = client.call(fcntl.fcntl, descriptor, fcntl.F_GETFL)
    data = client.call(os.read, descriptor, 2)
    duplicate = client.call(fcntl.fcntl, descriptor, fcntl.F_DUPFD, number)
    client.call(os.fsync, duplicate)
    for moved in (descriptor, duplicate):
        assert not client.call(is_on_read_mount, moved)
        assert client.call(fcntl.fcntl, moved, fcntl.F_GETFL) == flags
        assert client.call(os.get_inheritable, moved) == (moved == duplicate)
        data += client.call(os.read, moved, 2)
    assert data == CONTENTS[:6]


def read_beside_a_move():
    def read_bytes(descriptor):
        return b"".join(iter(lambda: os.read(descriptor, 8), b""))

    for _ in range(10):
        descriptor = open_on_read_mount()
        os.lseek(descriptor, -4096, os.SEEK_END)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            parts = pool.map(read_bytes, [descriptor, os.dup(descriptor), os.dup(descriptor)])
            os.fstatvfs(descriptor)
            assert sorted(b"".join(parts)) == sorted(CONTENTS[-4096:])


def test_threads_read_each_byte_once_beside_a_move(client):
    client.call(read_beside_a_move)


def copy_at_file_offset():
    descriptor = open_on_read_mount()
    os.read(descriptor, 2)
    with open("copy", "w+b") as copy:
        os.copy_file_range(descriptor, copy.fileno(), 3)
        os.sendfile(copy.fileno(), descriptor, None, 3)
        return os.pread(copy.fileno(), 9, 0) + os.read(descriptor, 2), is_on_read_mount(descriptor)


def test_copy_advances_the_offset_without_a_move(client):
    assert client.call(copy_at_file_offset) == (CONTENTS[2:10], True)


def lock_in_child_and_wait():
    descriptor, waiter = open_on_read_mount(), open_on_read_mount()
    subprocess.run(["flock", str(descriptor)], pass_fds=[descriptor], env={}, check=True)
    with expect_errno(errno.EWOULDBLOCK):
        fcntl.flock(waiter, fcntl.LOCK_EX | fcntl.LOCK_NB)
    os.close(descriptor)
    wait_until(lambda: ctypes.CDLL(None).flock(waiter, fcntl.LOCK_EX | fcntl.LOCK_NB) == 0, 10)


def test_lock_of_an_inheritor_ends_with_the_last_close(client):
    client.call(lock_in_child_and_wait)


def lock_directly():
    descriptor = open_on_read_mount()
    assert LIBC.flock(descriptor, fcntl.LOCK_SH) == 0
    return descriptor


def test_lock_of_a_direct_call_outlasts_a_fork(paths, client):
    client.call(lock_directly)
    client.call(os.system, "true")
    time.sleep(0.1)  # A FORGET would be asynchronous.
    assert is_locked(paths[2], fcntl.flock)


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="the read mount learns only of the node's last close of a file")
def test_lock_of_a_direct_call_ends_beside_another_reader(paths, client):
    with require_success():
        client.call(open_on_read_mount)
        client.call(os.close, client.call(lock_directly))
    assert not is_locked(paths[2], fcntl.flock)


def move_beside_a_direct_record_lock():
    descriptor = open_on_read_mount()
    assert LIBC.lockf(os.open("tree/file", os.O_RDWR), os.F_LOCK, ctypes.c_long(0)) == 0
    os.fsync(descriptor)
    return descriptor


def test_move_releases_no_record_lock(paths, client):
    descriptor = client.call(move_beside_a_direct_record_lock)
    assert is_locked(paths[2], fcntl.lockf)
    client.call(os.close, descriptor)
    assert not is_locked(paths[2], fcntl.lockf)


def use_without_a_free_descriptor():
    descriptor = open_on_read_mount()
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    with expect_errno(errno.ENOLCK):
        fcntl.flock(descriptor, fcntl.LOCK_SH)
    library = ctypes.CDLL(None, use_errno=True)
    assert library.mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long()) == -1
    assert ctypes.get_errno() == errno.ENFILE
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    return is_on_read_mount(descriptor)


def test_lock_and_mapping_fail_without_a_free_descriptor(client):
    assert not client.call(use_without_a_free_descriptor)


def read_into_outdated_mapping(remote_path, has_record_lock):
    """The mapping's page has the bytes that the read brings, but its file no longer has them."""
    descriptor = os.dup(open_on_read_mount())
    write_file("target", CONTENTS[:100])
    with open("target", "r+b") as target, mmap.mmap(target.fileno(), 0) as mapping:
        if has_record_lock:
            fcntl.lockf(target, fcntl.LOCK_EX)
        assert mapping[:] == CONTENTS[:100]
        with open(remote_path, "r+b", 0) as remote:
            remote.write(b"x" * 100)
            assert os.readv(descriptor, [mapping]) == 100
            mapping.flush()


@pytest.mark.parametrize("has_record_lock", [False, True])
def test_read_of_a_duplicate_into_a_mapping_is_stored(paths, client, has_record_lock):
    target_paths = [path.parents[1] / "target" for path in paths]
    client.call(read_into_outdated_mapping, target_paths[1], has_record_lock)
    assert target_paths[2].read_bytes() == CONTENTS[:100]


def get_link(descriptor):
    return f"/proc/self/fd/{descriptor}"


def write_through_link(descriptor):
    write_file(f"/dev/fd/{descriptor}", b"new", "r+b")
    assert os.read(descriptor, 3) == b"new"


def change_mode_through_link(descriptor):
    os.chmod(get_link(descriptor), 0o604)
    assert os.stat("tree/file").st_mode & 0o777 == 0o604


def link_through_link(descriptor):
    os.link(get_link(descriptor), "second", src_dir_fd=os.open(".", os.O_PATH))
    assert os.path.samefile("second", "tree/file")


def change_owner_by_empty_path(descriptor):
    assert ctypes.CDLL(None).fchownat(descriptor, b"", -1, os.getgid(), AT_EMPTY_PATH) == 0


def resolve_link(descriptor):
    path = ctypes.create_string_buffer(4096)
    ctypes.CDLL(None).realpath(get_link(descriptor).encode(), path)
    assert path.value == os.path.abspath(b"tree/file")


def read_link_in_directory(descriptor):
    link = os.readlink(str(descriptor), dir_fd=os.open("/proc/self/fd", os.O_PATH))
    assert link == os.path.abspath("tree/file")


def read_link_after_chdir(descriptor):
    path = os.path.abspath("tree/file")
    os.chdir("/")
    assert os.readlink(get_link(descriptor)) == path


def query_mount_flags(descriptor):
    assert os.fstatvfs(descriptor).f_flag == os.statvfs("tree/file").f_flag


def set_extended_attribute(descriptor):
    with expect_errno(errno.EOPNOTSUPP):
        os.setxattr(descriptor, "user.name", b"value")


def change_mode_of_replaced_file(descriptor):
    os.rename("tree/file", "tree/old")
    write_file("tree/file", b"other")
    os.fchmod(descriptor, 0o604)
    assert os.stat("tree/old").st_mode & 0o777 == 0o604
    assert os.path.samefile(os.readlink(get_link(descriptor)), "tree/old")


def count_readable_bytes(descriptor):
    with open("tree/file", "ab", buffering=0) as writer:
        writer.write(b"more")
        count = fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4))
    assert int.from_bytes(count, sys.byteorder) == len(CONTENTS) + 4


def break_lease(descriptor):
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    with expect_errno(errno.EWOULDBLOCK):
        os.open("tree/file", os.O_WRONLY | os.O_NONBLOCK)


def poll_after_starting_child(descriptor):
    with select.epoll() as events:
        events.register(descriptor, select.EPOLLIN)
        os.system("true")
        assert len(events.poll(0)) == 1


def create_through_link(descriptor):
    assert ctypes.CDLL(None).creat(get_link(descriptor).encode(), 0o644) >= 0
    assert os.stat("tree/file").st_size == 0


def query_device_with_system_call(descriptor):
    statx_number = {"x86_64": 332, "aarch64": 291}[os.uname().machine]
    device_offset = 136
    status = ctypes.create_string_buffer(256)
    assert ctypes.CDLL(None).syscall(statx_number, descriptor, b"", AT_EMPTY_PATH, 0, status) == 0
    assert os.makedev(*struct.unpack_from("II", status, device_offset)) == os.stat(".").st_dev


@pytest.mark.parametrize("check", [
    count_readable_bytes, break_lease, poll_after_starting_child, create_through_link,
    query_device_with_system_call, write_through_link, change_mode_through_link, link_through_link,
    change_owner_by_empty_path, resolve_link, read_link_in_directory, query_mount_flags,
    set_extended_attribute, change_mode_of_replaced_file, read_link_after_chdir])
def test_call_has_the_result_of_the_main_mount(client, check):
    client.call(check, client.call(open_on_read_mount))


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the library keeps the old path")
def test_link_follows_a_rename(paths, client):
    with require_success():
        descriptor = client.call(open_on_read_mount)
        client.call(os.rename, "tree/file", "tree/new")
    assert client.call(os.readlink, get_link(descriptor)) == str(paths[0].with_name("new"))


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the read mount names files by id")
def test_other_process_sees_the_path(paths, client):
    with require_success():
        link = f"/proc/{client.call(os.getpid)}/fd/{client.call(open_on_read_mount)}"
    assert os.readlink(link) == str(paths[0])


def open_with_and_without_locks():
    descriptors = [open_on_read_mount()]
    for _ in range(2):
        fcntl.flock(descriptors[-1], fcntl.LOCK_SH)
        descriptors.append(os.open("tree/file", os.O_RDONLY))
        assert not is_on_read_mount(descriptors[-1])
    return is_on_read_mount(os.open("tree/file", os.O_RDONLY))


def test_open_after_a_lock_needs_no_move(client):
    assert client.call(open_with_and_without_locks)


def map_whole_file():
    with open(open_on_read_mount(), "rb") as file:
        with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            return mapping[:]


def test_mapping_has_the_size_of_a_file_that_has_grown_since_its_last_lookup(paths, client):
    assert client.call(map_whole_file) == CONTENTS
    # A writable open ends the retention of the closed file. The kernel keeps its inode and size.
    write_file(paths[0], b"", "r+b")
    write_file(paths[2], CONTENTS, "ab")
    assert client.call(map_whole_file) == 2 * CONTENTS


def count_failed_mappings_beside_moves():
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_ssize_t

    def count_failures(descriptor, is_moved):
        failure_count = 0
        while not is_moved.is_set():
            address = libc.mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, None)
            failure_count += address == -1
            libc.munmap(ctypes.c_ssize_t(address), 1)
        return failure_count

    failure_count = 0
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        for _ in range(200):
            descriptor, is_moved = open_on_read_mount(), threading.Event()
            results = [pool.submit(count_failures, descriptor, is_moved) for _ in range(2)]
            os.fstatvfs(descriptor)
            is_moved.set()
            failure_count += sum(result.result() for result in results)
            os.close(descriptor)
    return failure_count


def test_mapping_succeeds_beside_a_move(client):
    assert client.call(count_failed_mappings_beside_moves) == 0


def start_child(_):
    return os.system("true")


def read_byte(descriptors):
    with expect_errno(errno.EIO):
        os.read(descriptors[0], 1)


def lock_file(descriptors):
    with expect_errno(errno.EIO):
        fcntl.flock(descriptors[0], fcntl.LOCK_SH)


def map_privately(descriptor, length):
    libc = ctypes.CDLL(None, use_errno=True)
    libc.mmap.restype = ctypes.c_ssize_t
    if libc.mmap(None, length, mmap.PROT_READ, mmap.MAP_PRIVATE, descriptor, None) == -1:
        raise OSError(ctypes.get_errno(), "mmap")


def is_disconnected(descriptor):
    try:
        os.fstat(descriptor)
    except OSError as error:
        return error.errno == errno.ENOTCONN
    return False


@contextlib.contextmanager
def cut_off_first_node(store):
    pids = [store.get_node(rank)["pid"] for rank in (1, 2)]
    with pause_process(*pids):
        with expect_errno(errno.EIO):
            wait_until(lambda: not (store.mounts[0] / "tree/file").stat())
        yield


def test_moves_of_one_call_share_one_timeout(start_store):
    """With two timeouts of 3 s for each descriptor, the child would start after 20 minutes."""
    store = start_store(3, "--io-timeout", "3s")
    (store.mounts[1] / "tree").mkdir()
    (store.mounts[1] / "tree/file").write_bytes(CONTENTS)
    with Client(store.mounts[0], FAST_PATH_PREFIX) as client:
        descriptors = [client.call(open_on_read_mount) for _ in range(200)]
        with cut_off_first_node(store):
            for function in (read_byte, lock_file, start_child):
                assert not client.call(function, descriptors)


def test_failed_move_has_the_error_of_the_mount_and_is_repeated(start_store):
    store = start_store(3, "--io-timeout", "3s")
    (store.mounts[1] / "tree").mkdir()
    (store.mounts[1] / "tree/file").write_bytes(CONTENTS)
    with Client(store.mounts[0], FAST_PATH_PREFIX) as client:
        first, second = [client.call(open_on_read_mount) for _ in range(2)]
        with cut_off_first_node(store):
            client.call(read_byte, [first])
        store.wait_until_protected(3)
        client.call(os.fchmod, first, 0o600)
        store.kill_node(0)
        wait_until(lambda: client.call(is_disconnected, second))
        for function, argument in [(os.fchmod, 0o600), (map_privately, 1)]:
            with expect_errno(errno.ENOTCONN):
                client.call(function, second, argument)
