"""A preloaded process resolves paths in the mirror, with the results that the kernel gives."""

import contextlib
import ctypes
import errno
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from support.client import Client, write_file
from support.posix import KERNEL_VERSION, expect_errno
from support.preload import (FAST_PATH_PREFIX, count_sessions, get_region_address,
                             run_without_daemon)
from support.system import PRELOAD_PREFIX, pause_process, wait_for_kernel_function, wait_until

pytestmark = pytest.mark.sanitizer
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount or change its ids")

CLONE_NEWNS = 0x20000
CLONE_NEWUSER = 0x10000000
MNT_DETACH = 2
FIRST_SERIAL_OFFSET = 68  # From src/client/protocol/protocol.h.
PATHS = ["tree", "tree/", "tree/.", "./tree//file", "tree/file/", "tree/file/.", "tree/missing",
         "tree/missing/file", "tree/link", "tree/link/", "tree/dangling", "tree/../tree/file",
         "tree/second_name", "tree/fifo", "linked/file", "linked/", ".", "", "tree/" + "n" * 255,
         "tree/" + "n" * 256, os.fsdecode(b"tree/\xff\n")]


@pytest.fixture
def live_store(start_store):
    store = start_store()
    tree = store.mounts[1] / "tree"
    tree.mkdir()
    for name in ["file", "n" * 255, os.fsdecode(b"\xff\n")]:
        (tree / name).write_bytes(b"data")
    os.utime(tree / "file", ns=(-1_500_000_001, 2**33 * 10**9 + 7))
    return store


@pytest.fixture
def client(live_store):
    with Client(live_store.mounts[0], FAST_PATH_PREFIX) as preloaded_client:
        yield preloaded_client


def describe_path(path, **options):
    """Returns the results of `stat`, `lstat` and `access`."""
    results = [os.access(path, mode, **options) for mode in (os.F_OK, os.R_OK, os.X_OK)]
    for follows in (True, False):
        try:
            status = os.stat(path, follow_symlinks=follows, **options)
            results.append({name: getattr(status, name) for name in dir(status)
                            if name.startswith("st_")})
        except OSError as error:
            results.append(error.errno)
    return results


def describe_paths(mount):
    directory = os.open(mount, os.O_PATH)
    return {path: [describe_path(f"{mount}/{path}"), describe_path(path),
                   describe_path(path, dir_fd=directory)] for path in PATHS}


def test_results_are_those_of_the_kernel(live_store, client):
    mount = live_store.mounts[0]
    os.link(mount / "tree/file", mount / "tree/second_name")
    os.mkfifo(mount / "tree/fifo")
    for name, target in [("tree/link", "file"), ("tree/dangling", "missing"), ("linked", "tree")]:
        os.symlink(target, mount / name)
    with Client(mount) as plain_client:
        # The root's times settle once both nodes have published their changes.
        wait_until(lambda: mount.stat().st_ctime_ns == live_store.mounts[2].stat().st_ctime_ns)
        expected = plain_client.call(describe_paths, mount)
    for _ in range(2):
        assert client.call(describe_paths, mount) == expected
    assert client.call(count_sessions) == 1
    command = ["stat", "--format=%a %b %d %F %g %h %i %o %s %u %x %y %z", "tree/file", "tree/link"]
    assert (client.call(subprocess.check_output, command)
            == subprocess.check_output(command, cwd=mount))


def query_sizes(mount):
    assert os.access("tree", os.R_OK)
    return [os.stat(f"{mount}/tree/file").st_size, os.lstat("tree/file").st_size]


def test_cached_path_costs_no_request(live_store, client):
    assert client.call(run_without_daemon, live_store.get_node(0)["pid"], query_sizes,
                       live_store.mounts[0]) == [4, 4]


def count_requests_of_stat():
    """Counts those through shared memory, which a single thread puts in the first slot."""
    address = get_region_address("mayfly-session")
    serial = ctypes.c_uint32.from_address(address + FIRST_SERIAL_OFFSET)
    previous_count = serial.value
    assert previous_count > 0
    os.stat("file")
    return serial.value - previous_count


@pytest.mark.skipif(not Path("/proc/self/ns/time").exists(), reason="needs time namespaces")
def test_slow_connection_does_not_shorten_the_lease(start_store):
    store = start_store(2)
    (store.mounts[1] / "file").write_bytes(b"data")
    with Client(store.mounts[0], FAST_PATH_PREFIX) as client:
        client_pid = client.call(os.getpid)
        assert client.call(count_sessions) == 0
        with pause_process(store.get_node(0)["pid"]):
            client.start_call(os.stat, "file")
            wait_for_kernel_function(client_pid, "poll")
            time.sleep(2.5)  # Longer than a lease.
        client.finish_call()
        wait_until(lambda: client.call(count_requests_of_stat) == 0)


def test_small_tools_do_not_connect(live_store):
    with Client(live_store.mounts[0], PRELOAD_PREFIX) as client:
        client.call(os.stat, "tree/file")
        assert client.call(count_sessions) == 0
        for _ in range(32):
            client.call(os.stat, "tree/file")
        assert client.call(count_sessions) == 1


@pytest.mark.parametrize("rank", [0, 1], ids=["local", "remote"])
def test_every_change_is_seen_at_once(live_store, client, rank):
    tree = live_store.mounts[rank] / "tree"
    changes = [lambda: (tree / "file").write_bytes(b"longer data"),
               lambda: os.truncate(tree / "file", 2),
               lambda: os.chmod(tree / "file", 0o700),
               lambda: os.utime(tree / "file", (1, 2)),
               lambda: os.link(tree / "file", tree / "other"),
               lambda: os.unlink(tree / "other"),
               lambda: os.rename(tree / ("n" * 255), tree / "file"),
               lambda: os.rename(tree, tree.with_name("moved")),
               lambda: os.rename(tree.with_name("moved"), tree),
               lambda: os.unlink(tree / "file"),
               lambda: os.mkdir(tree / "file")]
    for change in changes:
        earlier = client.call(describe_path, "tree/file")
        change()
        assert (earlier != client.call(describe_path, "tree/file")
                == describe_path(live_store.mounts[0] / "tree/file"))


def test_size_follows_an_open_writer(live_store, client):
    with open(live_store.mounts[1] / "tree/file", "wb", buffering=0) as file:
        for size in (3 << 20, 6 << 20):
            file.write(bytes(3 << 20))
            assert client.call(os.path.getsize, "tree/file") == size


def test_directory_times_follow_changes(live_store, client):
    def get_mtime():
        return client.call(os.stat, "tree").st_mtime_ns

    for index in range(3):
        earlier = get_mtime()
        client.call(write_file, f"tree/local{index}", b"")
        assert get_mtime() > earlier
    earlier = get_mtime()
    (live_store.mounts[1] / "tree/remote").touch()
    wait_until(lambda: get_mtime() > earlier)


def test_paused_daemon_serves_no_removed_name(live_store, client):
    client.call(os.stat, "tree/file")
    with pause_process(live_store.get_node(0)["pid"]):
        os.unlink(live_store.mounts[1] / "tree/file")  # Waits for the eviction of node 0.
        client.start_call(os.stat, "tree/file")
        time.sleep(0.2)
    with expect_errno(errno.ENOENT):
        client.finish_call()


def test_dead_daemon_serves_nothing(live_store, client):
    client.call(os.stat, "tree/file")
    daemon_pid = live_store.get_node(0)["pid"]
    os.kill(daemon_pid, signal.SIGKILL)
    wait_until(lambda: not Path(f"/proc/{daemon_pid}").exists())
    with expect_errno(errno.ENOTCONN):
        client.call(os.stat, "tree/file")


def find_files(mount):
    return [os.path.exists(path) for path in ("tree/file", f"{mount}/tree/file")]


def call_libc(name, *arguments):
    assert getattr(ctypes.CDLL(None), name)(*arguments) == 0


@needs_root
@pytest.mark.parametrize("unshares_later", [False, True])
def test_later_submount_is_obeyed(live_store, unshares_later):
    mount = live_store.mounts[0]
    with Client(mount, ["unshare", "--mount", *FAST_PATH_PREFIX]) as client:
        assert client.call(find_files, mount) == [True, True]
        if unshares_later:
            client.call(call_libc, "unshare", CLONE_NEWNS)
        client.run_shell("mount -t tmpfs tmpfs tree")
        assert client.call(find_files, mount) == [False, False]
        client.run_shell("umount tree")
        assert client.call(find_files, mount) == [True, True]
        client.run_shell('mount -t tmpfs tmpfs "$1"', mount)
        assert client.call(find_files, mount) == [True, False]


def change_mounts(directory):
    while True:
        call_libc("mount", b"tmpfs", bytes(directory), b"tmpfs", 0, None)
        call_libc("umount2", bytes(directory), MNT_DETACH)


def get_read_byte_count():
    return int(Path("/proc/self/io").read_text().split()[1])


def count_table_reads(call_count):
    """Returns how often each of `call_count` calls that follow a change reads the mount table."""
    table_size, read_counts = len(Path("/proc/self/mountinfo").read_bytes()), []
    while len(read_counts) < call_count:
        previous_count = get_read_byte_count()
        assert os.access("tree/file", os.R_OK)
        if read_count := round((get_read_byte_count() - previous_count) / table_size):
            read_counts.append(read_count)
    return read_counts


def count_reads_beside_mount_changes(daemon_pid, directory):
    for _ in range(200):  # A read of the mount table then outlasts a change.
        call_libc("mount", b"tmpfs", bytes(directory), b"tmpfs", 0, None)
    with contextlib.ExitStack() as stack:
        for index in range(4):
            (directory / str(index)).mkdir()
            client = stack.enter_context(Client(directory))
            client.call(os.getpid)
            client.start_call(change_mounts, directory / str(index))
        return run_without_daemon(daemon_pid, count_table_reads, 100)


@needs_root
@pytest.mark.skipif(KERNEL_VERSION < (5, 8), reason="a change can make a read skip other mounts")
def test_changes_of_other_mounts_cost_no_request(live_store, tmp_path):
    mount, directory = live_store.mounts[0], tmp_path / "other"
    directory.mkdir()
    with Client(mount, ["unshare", "--mount", *FAST_PATH_PREFIX]) as client:
        assert client.call(count_reads_beside_mount_changes, live_store.get_node(0)["pid"],
                           directory) == 100 * [1]


@needs_root
def test_change_of_root_or_user_is_obeyed(live_store, client):
    mount = live_store.mounts[0]
    assert client.call(find_files, mount) == [True, True]
    client.call(os.chroot, mount / "tree")
    assert client.call(find_files, mount) == [True, False]
    client.call(os.seteuid, 4242)
    assert client.call(find_files, mount) == [False, False]


def test_owner_follows_a_user_namespace(client):
    client.call(os.stat, "tree/file")
    client.call(call_libc, "unshare", CLONE_NEWUSER)
    client.call(write_file, "/proc/self/uid_map", f"4242 {os.geteuid()} 1".encode())
    assert client.call(os.stat, "tree/file").st_uid == 4242
