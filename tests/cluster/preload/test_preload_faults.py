"""Failing clients must harm nobody else, and a failing daemon must give its clients errors."""

import contextlib
import errno
import fcntl
import mmap
import os
import random
import re
import select
import signal
import socket
import struct
import time
from pathlib import Path

import pytest

from support.client import Client, call_concurrently, read_file, write_file
from support.preload import count_sessions
from support.system import PRELOAD_PREFIX, pause_process, wait_until

pytestmark = pytest.mark.sanitizer

# From src/client/protocol/protocol.h.
SESSION_HEADER_SIZE = 4096
SOCKET_NAME_SIZE = 108


@pytest.fixture
def live_store(start_store):
    return start_store()


@pytest.fixture
def start_client(live_store):
    """A function that starts a preloaded process on node 0."""
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(Client(live_store.mounts[0], PRELOAD_PREFIX))


def verify_round_trip(seed, size=3_000_000):
    data = random.Random(seed).randbytes(size)
    write_file(f"file{seed}", data)
    assert read_file(f"file{seed}") == data


def write_forever(name):
    descriptor = os.open(name, os.O_WRONLY | os.O_CREAT)
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    while True:
        os.pwrite(descriptor, b"x" * 9_000_000, 0)


def open_raw_session(stack, mount):
    """Connects as the library does. Returns the socket and the descriptors of the regions."""
    mounts = map(str.split, Path("/proc/self/mounts").read_bytes().decode("latin-1").splitlines())
    name = next(fields[0] for fields in mounts if fields[1] == str(mount))
    connection = stack.enter_context(socket.socket(socket.AF_UNIX))
    connection.connect(f"\0{name}".ljust(SOCKET_NAME_SIZE, "\0"))
    descriptors = socket.recv_fds(connection, 4096, 8)[1]
    for descriptor in descriptors:
        stack.callback(os.close, descriptor)
    return connection, descriptors


def test_killed_client_leaves_no_session_lock_or_writer(live_store, start_client, tmp_path):
    survivor = start_client()
    for index in range(4):
        victim = start_client()
        path = live_store.mounts[1] / f"victim{index}"
        victim.start_call(write_forever, path.name)
        wait_until(lambda: path.exists() and path.stat().st_size > 0)
        survivor.start_call(verify_round_trip, index)
        victim.kill_process()
        survivor.finish_call()
        with path.open() as file:
            fcntl.flock(file, fcntl.LOCK_EX)
    daemon_pid = live_store.get_node(0)["pid"]
    wait_until(lambda: count_sessions(daemon_pid) == 1)
    # A file that still had a writer would fail with another message.
    result = live_store.run_cli("stage-out", "/", tmp_path / "archive", expected_code=None)
    pattern = r'/archive/(\w+)": .*(?:died|was killed) before closing it'
    assert sorted(re.findall(pattern, result.stderr)) == [f"victim{index}" for index in range(4)]
    assert result.stderr.count("/archive/") == 4
    assert all((tmp_path / f"archive/file{index}").exists() for index in range(4))


def test_garbage_requests_harm_nobody(live_store, start_client):
    generator = random.Random(1)
    # Small values are valid lengths and handles, and 1 is the root directory.
    words = [0] * 8 + [1] * 8 + [*range(16), os.O_CREAT << 32 | 1, 4095, 2**20, 2**63, 2**64 - 1]
    client = start_client()
    with contextlib.ExitStack() as stack:
        connection, descriptors = open_raw_session(stack, live_store.mounts[0])
        with pytest.raises(PermissionError):
            os.ftruncate(descriptors[0], 0)
        region = stack.enter_context(mmap.mmap(descriptors[0], 0))
        buffer_size = len(region) - SESSION_HEADER_SIZE
        for index in range(5):
            client.start_call(verify_round_trip, index)
            region[SESSION_HEADER_SIZE:] = bytes(generator.choices(b"xy./", k=buffer_size))
            for _ in range(400):
                values = generator.choices(words, k=SESSION_HEADER_SIZE // 8)
                region[:SESSION_HEADER_SIZE] = generator.choice(
                    [struct.pack(f"{len(values)}Q", *values), generator.randbytes(len(values) * 8)]
                )
                region[:4] = b"\xff" * 4
                connection.send(b"\0")
                wait_until(lambda: region[:4] == bytes(4), poll_seconds=0.001)
            client.finish_call()
    client.call(verify_round_trip, 5)
    assert live_store.get_status()["epoch"] == 1


def test_64_processes_use_shared_memory_of_small_daemon(start_client):
    clients = [start_client() for _ in range(64)]
    call_concurrently(clients, verify_round_trip, 300_000)
    assert [client.call(count_sessions) for client in clients] == [1] * 64


def test_refused_client_uses_the_mount_and_connects_later(live_store, start_client):
    with contextlib.ExitStack() as stack:
        while open_raw_session(stack, live_store.mounts[0])[1]:
            pass
        client = start_client()
        client.call(verify_round_trip, 0)
        assert client.call(count_sessions) == 0
    wait_until(lambda: client.call(read_file, "file0") and client.call(count_sessions) == 1)


def test_daemon_exit_fails_pending_and_later_calls(live_store, start_client):
    client = start_client()
    client.call(verify_round_trip, 0, 5_000_000)
    reader = client.call(os.open, "file0", os.O_RDONLY)
    writer = client.call(os.open, "output", os.O_WRONLY | os.O_CREAT)
    daemon_pid = live_store.get_node(0)["pid"]
    with pause_process(daemon_pid):
        client.start_call(os.write, writer, b"data")
        time.sleep(0.2)
        os.kill(daemon_pid, signal.SIGKILL)
    later_calls = [(os.fstat, reader), (os.read, reader, 1), (os.stat, "file0"), (os.close, writer)]
    for call in later_calls:
        client.start_call(*call)
    for _ in range(1 + len(later_calls)):
        with pytest.raises(OSError) as failure:
            client.finish_call()
        assert failure.value.errno in (errno.ENOTCONN, errno.ECONNABORTED)


def map_descriptor(descriptor):
    mmap.mmap(descriptor, 1).close()


@pytest.mark.parametrize(
    "function, arguments",
    [(fcntl.lockf, [fcntl.LOCK_EX]), (fcntl.flock, [fcntl.LOCK_EX]), (os.fchmod, [0o600]),
     (os.posix_fallocate, [0, 9]), (os.lseek, [0, os.SEEK_DATA])],
    ids=["lockf", "flock", "fchmod", "posix_fallocate", "lseek"],
)
def test_daemon_exit_fails_calls_that_need_the_mount(live_store, start_client, function, arguments):
    client = start_client()
    descriptor = client.call(os.open, "file", os.O_RDWR | os.O_CREAT)
    daemon_pid = live_store.get_node(0)["pid"]
    os.kill(daemon_pid, signal.SIGKILL)
    wait_until(lambda: not Path(f"/proc/{daemon_pid}").exists())
    with pytest.raises(OSError) as failure:
        client.call(function, descriptor, *arguments)
    assert failure.value.errno == errno.ENOTCONN
    with pytest.raises(OSError) as failure:
        client.call(os.fchmod, 999, 0o600)
    assert failure.value.errno == errno.EBADF


def test_paused_daemon_serves_no_stale_attributes(live_store, start_client):
    client = start_client()
    client.call(verify_round_trip, 0, 5_000_000)
    with pause_process(live_store.get_node(0)["pid"]):
        os.truncate(live_store.mounts[1] / "file0", 7)  # Waits for the eviction of node 0.
        client.start_call(os.path.getsize, "file0")
        time.sleep(0.2)
    assert client.finish_call() == 7


def test_revoked_lock_fails_reads(live_store, start_client):
    client = start_client()
    client.call(verify_round_trip, 0, 5_000_000)
    client.call(os.setsid)
    reader = client.call(os.open, "file0", os.O_RDONLY)
    client.call(fcntl.flock, reader, fcntl.LOCK_SH)
    with pause_process(live_store.get_node(0)["pid"]), open(live_store.mounts[1] / "file0") as file:
        fcntl.flock(file, fcntl.LOCK_EX)  # Waits for the end of the grace period of node 0.
    assert len((live_store.mounts[0] / "file0").read_bytes()) == 5_000_000
    for call in [(os.read, reader, 1), (fcntl.flock, reader, fcntl.LOCK_SH)]:
        with pytest.raises(OSError) as failure:
            client.call(*call)
        assert failure.value.errno == errno.EIO


def test_client_of_paused_daemon_can_be_terminated(live_store, start_client):
    client = start_client()
    client.call(verify_round_trip, 0, 1)
    client_pid = client.call(os.getpid)
    reader = client.call(os.open, "file0", os.O_RDWR)
    with pause_process(live_store.get_node(0)["pid"]):
        client.start_call(os.pread, reader, 1, 0)
        time.sleep(0.2)
        os.kill(client_pid, signal.SIGTERM)
        # It releases its memory, and then waits for the daemon to close the file.
        wait_until(lambda: Path(f"/proc/{client_pid}/statm").read_text().startswith("0 "))
    with pytest.raises(EOFError):
        client.finish_call()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its close waits for the daemon")
def test_killed_client_of_paused_daemon_exits(live_store, start_client):
    client = start_client()
    client.call(verify_round_trip, 0, 1)
    client.call(os.open, "file0", os.O_RDWR)
    with open(os.pidfd_open(client.call(os.getpid)), "rb") as process:
        with pause_process(live_store.get_node(0)["pid"]):
            signal.pidfd_send_signal(process.fileno(), signal.SIGKILL)
            exited, _, _ = select.select([process], [], [], 1)
    with pytest.raises(EOFError):
        client.finish_call()
    assert exited


@pytest.mark.parametrize("operation", ["pwrite", "open", "unlink"])
def test_request_of_a_reaped_client_has_no_effect(live_store, start_client, operation):
    client = start_client()
    client.call(verify_round_trip, 0, 1)
    client_pid = client.call(os.getpid)
    call = {"open": (os.open, "file0", os.O_WRONLY | os.O_TRUNC), "unlink": (os.unlink, "file0")}
    if operation == "pwrite":
        call["pwrite"] = (os.pwrite, client.call(os.open, "file0", os.O_WRONLY), b"first", 0)
    path = live_store.mounts[1] / "file0"
    daemon_pid = live_store.get_node(0)["pid"]
    with pause_process(daemon_pid):
        client.start_call(*call[operation])
        time.sleep(0.3)
        os.kill(client_pid, signal.SIGKILL)
        time.sleep(0.3)
        has_exited = os.waitid(os.P_PID, client_pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        if has_exited:
            path.write_bytes(b"retry")
    client.kill_process()
    if not has_exited:
        path.write_bytes(b"retry")
    wait_until(lambda: count_sessions(daemon_pid) == 0)
    assert path.read_bytes() == b"retry"


@pytest.mark.skipif(os.geteuid() != 0 or not Path("/proc/self/ns/time").exists(),
                    reason="needs root and time namespaces")
def test_time_namespace_does_not_extend_the_lease(live_store):
    path = live_store.mounts[1] / "file"
    path.write_bytes(b"old")
    prefix = ("unshare", "--time", "--boottime=-30", "--fork", "--kill-child", *PRELOAD_PREFIX)
    with Client(live_store.mounts[0], prefix) as client:
        reader = client.call(os.open, "file", os.O_RDONLY)
        for _ in range(4):
            assert client.call(os.pread, reader, 3, 0) == b"old"
        with pause_process(live_store.get_node(0)["pid"]):
            path.write_bytes(b"new")  # Waits for the eviction of node 0.
            client.start_call(os.pread, reader, 3, 0)
            time.sleep(0.2)
        assert client.finish_call() == b"new"


def test_last_node_reads_and_maps_a_writable_descriptor(start_store):
    store = start_store(2)
    with Client(store.mounts[0], PRELOAD_PREFIX) as client:
        client.call(write_file, "file", b"data")
        descriptor = client.call(os.open, "file", os.O_RDWR)
        store.kill_node(1)
        with pytest.raises(OSError):
            client.call(os.mkdir, "refused")
        client.call(map_descriptor, descriptor)
        assert client.call(os.read, descriptor, 9) == b"data"


def test_shell_tools_and_redirections(live_store, start_client):
    script = """
        mkdir -p a/b; seq 200000 > a/b/source; cp -p a/b/source copy; mv copy a/moved
        dd if=a/moved of=blocks bs=70001 status=none; cmp blocks a/b/source
        exec 3> log 48>&3 49>&3
        echo one >&3; (echo two >&48); /bin/echo three >&49; echo four >> log
        { read -r first; head -n 1; } < log
        rm -r a blocks; ls
    """
    assert start_client().run_shell(script) == "two\nlog\n"
    assert (live_store.mounts[1] / "log").read_text() == "one\ntwo\nthree\nfour\n"
