"""Writes of preloaded processes that bypass the kernel."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import random
import resource
import signal
import socket
import threading
import time
from pathlib import Path

import pytest

from support.client import Client, call_concurrently
from support.posix import (KIB, MIB, expect_errno, make_unreadable, map_beyond_end, map_file,
                           open_descriptor, run_in_parallel)
from support.preload import count_sessions, get_region_address
from support.system import PRELOAD_PREFIX, pause_process, wait_for_kernel_function, wait_until

pytest_plugins = ["posix_fixtures"]
pytestmark = pytest.mark.sanitizer

IN_MODIFY = 0x2
# A process connects at its fifth write.
UNCONNECTED_WRITE_COUNT = 4
# From src/client/protocol/protocol.h.
FIRST_SLOT_OFFSET = 64
SUBMITTED_STATE = 0
CLIENT_SLEEPING_STATE = 1


@pytest.fixture
def client(directories):
    with Client(directories[0], PRELOAD_PREFIX) as process:
        yield process


def count_kernel_writes():
    fields = dict(line.split(": ") for line in Path("/proc/self/io").read_text().splitlines())
    return int(fields["syscw"])


def write_with_count(function, *arguments):
    """Returns the result of the call, and the number of its system calls that write."""
    previous_count = count_kernel_writes()
    result = function(*arguments)
    return result, count_kernel_writes() - previous_count


def open_writer(flags=os.O_WRONLY, name="file"):
    """Returns a descriptor at offset 0 of a file of one byte, whose writes bypass the kernel."""
    descriptor = os.open(name, flags | os.O_CREAT, 0o644)
    for _ in range(UNCONNECTED_WRITE_COUNT):
        os.pwrite(descriptor, b"-", 0)
    assert write_with_count(os.pwrite, descriptor, b"-", 0) == (1, 0)
    return descriptor


def write_with_each_call(flags):
    descriptor = open_writer(flags)
    calls = [(os.write, b"ab"), (os.writev, [b"c", b"", b"d"]), (os.pwrite, b"gh", 6),
             (os.pwritev, [b"i", b"j"], 8), (os.pwritev, [b"ef"], -1)]
    results = [write_with_count(call, descriptor, *arguments) for call, *arguments in calls]
    return results, os.lseek(descriptor, 0, os.SEEK_CUR)


@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_RDWR], ids=["write", "read_write"])
def test_write_family_makes_no_system_call(client, paths, flags):
    assert client.call(write_with_each_call, flags) == ([(2, 0)] * 5, 6)
    assert paths[1].read_bytes() == b"abcdefghij"


def write_random_ranges():
    generator, expected = random.Random(1), bytearray(b"-")
    descriptor = open_writer()
    kernel_write_count = 0
    for length in [1, 4095, 47 * KIB, MIB - 1, MIB, MIB + 1, 5 * MIB + 3] * 2:
        offset, data = generator.randrange(6 * MIB), generator.randbytes(length)
        cut = generator.randrange(length)
        count, call_count = write_with_count(os.pwritev, descriptor, [data[:cut], data[cut:]],
                                             offset)
        assert count == length
        kernel_write_count += call_count
        expected[len(expected):] = bytes(max(0, offset - len(expected)))
        expected[offset:offset + length] = data
    return bytes(expected), kernel_write_count


def test_long_and_unaligned_writes_are_exact(start_store):
    store = start_store(3, "--memory", "2G")
    with Client(store.mounts[0], PRELOAD_PREFIX) as client:
        expected, kernel_write_count = client.call(write_random_ranges)
        is_intact = (store.mounts[1] / "file").read_bytes() == expected
    assert is_intact and kernel_write_count == 0


def write_records(index, process_count):
    descriptor = open_writer()

    def write_stripe(thread_index):
        for record in range(2 * index + thread_index, 400, 2 * process_count):
            os.pwrite(descriptor, b"%999d\n" % record, 1 + 1000 * record)
            if record % 7 == 0:
                os.close(os.dup(descriptor))

    run_in_parallel(write_stripe, range(2))
    os.close(descriptor)


def test_threads_and_processes_share_a_file_while_duplicates_close(directories, paths):
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(Client(directory, PRELOAD_PREFIX))
                   for directory in directories[:2] * 2]
        call_concurrently(clients, write_records, len(clients))
    assert list(map(int, paths[2].read_bytes()[1:].split())) == list(range(400))


def write_strided_records(rank, flags, uses_seek, record_size):
    """Returns the number of system calls that write."""
    descriptor, data = os.open("file", flags | os.O_CREAT), bytes([rank]) * record_size
    previous_count = count_kernel_writes()
    for offset in range(rank * record_size, 24 * record_size, 4 * record_size):
        if uses_seek:
            os.lseek(descriptor, offset, os.SEEK_SET)
        count = os.write(descriptor, data) if uses_seek else os.pwrite(descriptor, data, offset)
        assert count == record_size
    os.fsync(descriptor)
    os.close(descriptor)
    return count_kernel_writes() - previous_count


@pytest.mark.parametrize("flags, uses_seek, record_size", [
    (os.O_WRONLY, False, 47008), (os.O_RDWR, True, 47008), (os.O_RDWR, False, MIB - 1)])
def test_ranks_of_a_shared_checkpoint_never_write_under_the_inode_lock(
        start_store, flags, uses_seek, record_size):
    """The last record size exceeds every buffer. Rank 0 cannot tell that it shares the file."""
    store = start_store(2, "--memory", "256M")
    prefix = [*PRELOAD_PREFIX, "env", "-u", "MAYFLY_FAST_PATHS"]
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(Client(mount, prefix)) for mount in store.mounts * 2]
        counts = call_concurrently(clients, write_strided_records, flags, uses_seek, record_size)
    assert counts[1:] == [0, 0, 0]
    expected = b"".join(bytes([rank]) * record_size for rank in range(4)) * 6
    is_intact = (store.mounts[1] / "file").read_bytes() == expected
    assert is_intact


def test_first_write_beyond_offset_0_raises_an_event(client, directories):
    descriptor = client.call(os.open, "file", os.O_WRONLY | os.O_CREAT)
    with open(add_watch(directories[0]), "rb") as instance:
        assert client.call(write_with_count, os.pwrite, descriptor, b"x", 100) == (1, 0)
        assert take_events(instance.fileno())


def write_through_two_descriptors():
    descriptors = [open_writer(), os.open("file", os.O_WRONLY)]
    os.pwrite(descriptors[1], b"a", 0)
    results = [write_with_count(os.pwrite, descriptors[1], b"b", 1)]
    os.close(descriptors[0])
    return results + [write_with_count(os.pwrite, descriptors[1], b"c", 2)]


def test_second_descriptor_uses_its_own_handle(client, paths):
    assert client.call(write_through_two_descriptors) == [(1, 0)] * 2
    assert paths[1].read_bytes() == b"abc"


def write_beside_other_offset_users(user):
    descriptor = open_writer()
    duplicate = os.dup(descriptor) if user == "dup" else None
    libc = ctypes.CDLL(None)
    write_other = {"dup": lambda: os.write(duplicate, b"b\n"),
                   "thread": lambda: os.write(descriptor, b"b\n"),
                   "dprintf": lambda: libc.dprintf(descriptor, b"%s\n", b"b")}[user]
    run_in_parallel(lambda write: [write() for _ in range(300)],
                    [lambda: os.write(descriptor, b"a\n"), write_other])


@pytest.mark.parametrize("user", ["dup", "thread", "dprintf"])
def test_users_of_one_offset_overwrite_nothing(client, paths, user):
    client.call(write_beside_other_offset_users, user)
    assert sorted(paths[1].read_bytes().split()) == [b"a"] * 300 + [b"b"] * 300


def append_after_extension():
    descriptor = open_writer()
    os.write(descriptor, b"first,")
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    os.pwrite(descriptor, b"second,", 0)
    os.write(descriptor, b"third")
    return os.lseek(descriptor, 0, os.SEEK_CUR)


def test_kernel_has_the_size_for_an_append(client, paths):
    assert client.call(append_after_extension) == len(b"first,second,third")
    assert paths[1].read_bytes() == b"first,second,third"


def write_and_load(descriptor, address, offset, data):
    return write_with_count(os.pwrite, descriptor, data, offset)[1], \
        ctypes.string_at(address + offset, len(data))


def test_mapping_shows_an_extension_and_later_writes(client):
    descriptor = client.call(open_writer, os.O_RDWR)
    address = client.call(map_beyond_end, descriptor, MIB)
    assert client.call(write_and_load, descriptor, address, 20000, b"first") == (0, b"first")
    assert client.call(write_and_load, descriptor, address, 20000, b"later") == (1, b"later")


def write_after_store():
    descriptor = open_writer(os.O_RDWR)
    os.pwrite(descriptor, b"abc", 0)
    with map_file("file") as mapping:
        mapping[:2] = b"MM"
        os.pwrite(descriptor, b"W", 1)
        return mapping[:]


def test_write_replaces_a_store_into_a_mapping(client, paths):
    assert client.call(write_after_store) == b"MWc"
    assert paths[1].read_bytes() == b"MWc"


def race_truncates_and_writes():
    descriptor = open_writer()
    for _ in range(200):
        steps = [lambda: os.ftruncate(descriptor, 10), lambda: os.pwrite(descriptor, b"x", 5000)]
        run_in_parallel(lambda step: step(), steps)
        # An append sets the offset from the kernel's size.
        os.pwritev(descriptor, [b"y"], -1, os.RWF_APPEND)
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == os.fstat(descriptor).st_size
        os.ftruncate(descriptor, 1)


def test_kernel_has_the_size_after_a_concurrent_truncate(client):
    client.call(race_truncates_and_writes)


def race_truncating_opens_and_writes():
    descriptor = open_writer(os.O_RDWR)
    for _ in range(150):
        openers = []

        def write_until_opened():
            while not openers:
                os.pwrite(descriptor, b"x", 5000)

        def open_truncating():
            time.sleep(0.001)
            openers.append(os.open("file", os.O_WRONLY | os.O_TRUNC))

        run_in_parallel(lambda step: step(), [write_until_opened] * 3 + [open_truncating])
        os.pwrite(descriptor, b"y", 5000)
        assert get_kernel_size(descriptor) == 5001
        os.close(openers[0])


def get_kernel_size(descriptor):
    at_empty_path, at_statx_dont_sync, statx_size, size_offset = 0x1000, 0x4000, 0x200, 40
    status = ctypes.create_string_buffer(256)
    assert ctypes.CDLL("libc.so.6").statx(descriptor, b"", at_empty_path | at_statx_dont_sync,
                                          statx_size, status) == 0
    return ctypes.c_uint64.from_buffer(status, size_offset).value


def test_kernel_has_the_size_after_a_concurrent_truncating_open(client):
    client.call(race_truncating_opens_and_writes)


def race_truncates_and_extensions(truncated_path):
    descriptor, thread_count = open_writer(os.O_RDWR), 8
    barrier = threading.Barrier(thread_count + 1)
    truncated_descriptor = os.open(truncated_path, os.O_WRONLY)

    def run_step(index):
        barrier.wait()
        if index == thread_count:
            time.sleep(random.random() / 2000)
            os.ftruncate(truncated_descriptor, 1)
        else:
            os.pwrite(descriptor, b"x", 5000 * (index + 1))

    for _ in range(200):
        run_in_parallel(run_step, range(thread_count + 1))
        assert get_kernel_size(descriptor) <= os.stat(truncated_path).st_size
        os.ftruncate(descriptor, 1)


@pytest.mark.parametrize("rank", [0, 1], ids=["local", "remote"])
def test_extending_writes_do_not_undo_a_truncate_in_the_kernel(client, paths, rank):
    client.call(race_truncates_and_extensions, paths[rank])


def write_with_invalid_arguments():
    descriptor = open_writer()
    with mmap.mmap(-1, mmap.PAGESIZE) as buffer, expect_errno(errno.EFAULT):
        make_unreadable(buffer)
        os.pwrite(descriptor, buffer, 0)
    with expect_errno(errno.EINVAL):
        os.pwrite(descriptor, b"x", -1)
    with expect_errno(errno.EBADF):
        os.read(descriptor, 1)
    resource.setrlimit(resource.RLIMIT_FSIZE, (3, resource.RLIM_INFINITY))
    assert os.write(descriptor, b"abcdef") == 3
    with expect_errno(errno.EFBIG):
        os.write(descriptor, b"x")
    with open_descriptor("file", os.O_RDONLY) as reader:
        for _ in range(3):
            with expect_errno(errno.EBADF):
                os.pwrite(reader, b"x", 0)


def test_errors_are_those_of_the_kernel(client, paths):
    client.call(write_with_invalid_arguments)
    assert paths[1].read_bytes() == b"abc"


def add_watch(path):
    libc = ctypes.CDLL(None)
    instance = libc.inotify_init1(os.O_NONBLOCK)
    assert libc.inotify_add_watch(instance, os.fsencode(path), IN_MODIFY) >= 0
    return instance


def take_events(instance):
    """Returns whether any were queued."""
    with contextlib.suppress(BlockingIOError):
        return len(os.read(instance, 65536)) > 0
    return False


def test_watcher_without_the_library_misses_no_write_after_its_read(client, directories, paths):
    client.call(open_writer, name="other")
    with open(add_watch(directories[0]), "rb") as instance:
        descriptor = client.call(os.open, "file", os.O_WRONLY | os.O_CREAT)
        for count in range(1, 100):
            client.call(os.write, descriptor, b"x")
            assert take_events(instance.fileno())
            assert paths[0].read_bytes() == b"x" * count


def write_long_file(data):
    descriptor = os.open("file", os.O_WRONLY)
    return write_with_count(os.write, descriptor, data)


def test_long_first_write_bypasses_the_kernel_and_raises_an_event(start_store):
    store, data = start_store(3, "--memory", "2G"), random.Random(1).randbytes(9 * MIB + 1)
    (store.mounts[0] / "file").touch()
    with Client(store.mounts[0], PRELOAD_PREFIX) as client, \
            open(add_watch(store.mounts[0]), "rb") as instance:
        assert client.call(write_long_file, data) == (len(data), 0)
        assert take_events(instance.fileno())
    is_intact = (store.mounts[1] / "file").read_bytes() == data
    assert is_intact


def test_preloaded_watcher_gets_an_event_for_each_write(start_store):
    mount = start_store(2).mounts[0]
    with Client(mount, PRELOAD_PREFIX) as writer, Client(mount, PRELOAD_PREFIX) as watcher:
        descriptor = writer.call(open_writer)
        instance = watcher.call(add_watch, ".")
        for _ in range(100):
            writer.call(os.write, descriptor, b"x")
            assert watcher.call(take_events, instance)


def find_session_socket():
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(FileNotFoundError):
            if int(name) > 2 and os.readlink(f"/proc/self/fd/{name}").startswith("socket:"):
                return int(name)


def close_session_socket():
    """Closes it as a program with direct system calls would, once a request waits for its reply."""
    state = ctypes.c_uint8.from_address(get_region_address("mayfly-session") + FIRST_SLOT_OFFSET)
    descriptor = find_session_socket()

    def close_socket():
        wait_until(lambda: state.value == CLIENT_SLEEPING_STATE)
        ctypes.CDLL("libc.so.6").close(descriptor)

    threading.Thread(target=close_socket).start()


def submit_last_request_again():
    """Stands for a request that has been queued since the last call."""
    address = get_region_address("mayfly-session")
    state = ctypes.c_uint8.from_address(address + FIRST_SLOT_OFFSET)
    state.value = SUBMITTED_STATE
    ctypes.c_uint32.from_address(address).value = 1
    os.write(find_session_socket(), b"\0")
    wait_until(lambda: state.value != SUBMITTED_STATE)


@pytest.mark.parametrize("has_flush, expected", [(False, b"first"), (True, b"later")])
def test_flush_voids_a_queued_request(client, paths, has_flush, expected):
    descriptor = client.call(open_writer)
    client.call(os.pwrite, descriptor, b"first", 0)
    if has_flush:
        client.call(os.close, client.call(os.dup, descriptor))
    with open_descriptor(paths[1], os.O_WRONLY) as remote:
        os.write(remote, b"later")
    client.call(submit_last_request_again)
    assert paths[2].read_bytes() == expected


def write_twice(descriptor):
    return [write_with_count(os.pwrite, descriptor, data, 0) for data in (b"first", b"later")]


def test_abandoned_request_does_not_follow_later_writes(start_store):
    store = start_store()
    with Client(store.mounts[0], PRELOAD_PREFIX) as client:
        descriptor, client_pid = client.call(open_writer), client.call(os.getpid)
        with pause_process(store.get_node(0)["pid"]):
            client.call(close_session_socket)
            client.start_call(write_twice, descriptor)
            wait_for_kernel_function(client_pid, "request_wait_answer|fuse")
        assert client.finish_call() == [(5, 1)] * 2
        wait_until(lambda: count_sessions(store.get_node(0)["pid"]) == 0)
    assert (store.mounts[1] / "file").read_bytes() == b"later"


def receive_duplicate(client, descriptor):
    address = f"\0mayfly-test-{os.getpid()}"
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as receiver:
        receiver.bind(address)
        client.call(send_descriptor, address, descriptor)
        return socket.recv_fds(receiver, 1, 1)[1][0]


def test_flush_waits_for_a_write_in_flight(start_store):
    """The FLUSH of a process that has not written needs no other node."""
    store = start_store(2)
    paused_pid = store.get_node(1)["pid"]
    with Client(store.mounts[0], PRELOAD_PREFIX) as client:
        descriptor, client_pid = client.call(open_writer), client.call(os.getpid)
        closer = threading.Thread(target=os.close, args=[receive_duplicate(client, descriptor)])
        with pause_process(paused_pid):
            client.start_call(os.pwrite, descriptor, b"first", 0)
            wait_for_kernel_function(client_pid, "futex")
            time.sleep(0.7)
            closer.start()
            closer.join(0.3)
            assert closer.is_alive()
        closer.join()
        assert client.finish_call() == len(b"first")


@pytest.mark.parametrize("stage", ["queued", "in_flight"])
def test_write_of_a_killed_process_ends_before_it_is_reaped(start_store, stage):
    """A duplicate in this process keeps the handle open, so only the FLUSH can end the write."""
    store = start_store(2)
    daemon_pids = [store.get_node(rank)["pid"] for rank in range(2)]
    with Client(store.mounts[0], PRELOAD_PREFIX) as client:
        descriptor, client_pid = client.call(open_writer), client.call(os.getpid)
        with open(receive_duplicate(client, descriptor), "wb", 0) as duplicate:
            with pause_process(daemon_pids[0 if stage == "queued" else 1]):
                client.start_call(os.pwrite, descriptor, b"first", 0)
                wait_for_kernel_function(client_pid, "futex")
                time.sleep(0.2)
                os.kill(client_pid, signal.SIGKILL)
                time.sleep(0.3)
                assert not os.waitid(os.P_PID, client_pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
            client.kill_process()
            os.pwrite(duplicate.fileno(), b"retry", 0)
            wait_until(lambda: count_sessions(daemon_pids[0]) == 0)
    assert (store.mounts[1] / "file").read_bytes() == b"retry"


def send_descriptor(address, descriptor):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sender:
        sender.connect(address)
        socket.send_fds(sender, [b"x"], [descriptor])


def write_forever(descriptor):
    data = b"k" * (3 * MIB)
    while True:
        os.pwrite(descriptor, data[:random.choice([1, 30 * KIB, 3 * MIB])], 0)


def test_writers_that_are_killed_at_any_time_change_nothing_afterwards(start_store):
    store = start_store(3, "--memory", "2G")
    for index in range(10):
        with Client(store.mounts[0], PRELOAD_PREFIX) as client:
            client.start_call(write_forever, client.call(open_writer, name=f"file{index}"))
            time.sleep(0.02 + index / 1000)
        (store.mounts[1] / f"file{index}").write_bytes(b"retry")
    wait_until(lambda: count_sessions(store.get_node(0)["pid"]) == 0)
    assert {path.read_bytes() for path in store.mounts[2].iterdir()} == {b"retry"}


def fill_store():
    """Returns the sum of the counts, the file offset and the number of system calls that write."""
    descriptor, data, total = open_writer(), b"x" * (3 * MIB + 5), 0
    previous_count = count_kernel_writes()
    with expect_errno(errno.ENOSPC):
        while True:
            total += os.write(descriptor, data)
    return total, os.lseek(descriptor, 0, os.SEEK_CUR), count_kernel_writes() - previous_count


def test_full_store_keeps_exactly_the_counted_bytes(start_store):
    store = start_store(2, "--memory", "1G", "--disk", "0")
    with Client(store.mounts[0], PRELOAD_PREFIX) as client:
        total, offset, kernel_write_count = client.call(fill_store)
        assert (offset, (store.mounts[1] / "file").stat().st_size) == (total, total)
    assert kernel_write_count == 0


def write_sequence(descriptor, numbers):
    """Returns the number of system calls that write."""
    return sum(write_with_count(os.write, descriptor, b"%9999d\n" % number)[1]
               for number in numbers)


@pytest.mark.parametrize("options", [[], ["--write-behind"]], ids=["default", "write_behind"])
def test_writes_survive_the_death_of_another_node(start_store, options):
    store = start_store(3, *options)
    with Client(store.mounts[0], PRELOAD_PREFIX) as client:
        descriptor = client.call(open_writer)
        client.call(write_sequence, descriptor, range(1000))
        client.start_call(write_sequence, descriptor, range(1000, 3000))
        store.kill_node(1)
        assert client.finish_call() == 0
        client.call(os.close, descriptor)
    assert list(map(int, (store.mounts[2] / "file").read_bytes().split())) == list(range(3000))
