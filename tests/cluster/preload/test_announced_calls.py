"""Creates and unlinks whose round trips the preload library moves out of the directory's lock."""

import contextlib
import ctypes
import errno
import os
import resource
import signal
import subprocess
import time
from pathlib import Path

import pytest

from support.client import Client, call_concurrently
from support.inotify import EVENT_MASK, add_watch, read_events
from support.posix import expect_errno, open_descriptor
from support.system import PRELOAD_PREFIX, pause_process, wait_until

pytest_plugins = ["posix_fixtures"]
pytestmark = pytest.mark.sanitizer

# More than the calls that the library leaves unannounced at first and after a failure.
WARM_UP_COUNT = 20
CREATE_FLAGS = os.O_WRONLY | os.O_CREAT
ANNOUNCE_CALL_COMMAND = 0x41104DD2  # See src/frontend/fuse/mount/announced_call.h.


@pytest.fixture
def client(directories):
    with Client(directories[0], PRELOAD_PREFIX) as process:
        process.call(warm_up)
        yield process


def create_files(names, flags=CREATE_FLAGS):
    for name in names:
        os.close(os.open(name, flags, 0o666))


def unlink_files(names):
    for name in names:
        os.unlink(name)


def warm_up(directory="."):
    names = [f"{directory}/{os.getpid()}-{time.monotonic_ns()}-{index}"
             for index in range(WARM_UP_COUNT)]
    create_files(names)
    unlink_files(names)


def count_served_requests(store):
    return sum(node["requests_served"] for node in store.get_status()["nodes"])


def test_announced_create_needs_no_lookup(start_store):
    store, file_count = start_store(), 200
    request_counts = []
    for prefix in [(), PRELOAD_PREFIX]:
        with Client(store.mounts[0], prefix) as client:
            client.call(warm_up)
            previous_count = count_served_requests(store)
            client.call(create_files, [f"{len(prefix)}-{index}" for index in range(file_count)])
            request_counts.append(count_served_requests(store) - previous_count)
    assert request_counts[1] <= request_counts[0] - 0.8 * file_count


def test_unlink_of_an_unknown_name_needs_no_lookup(start_store):
    store, names = start_store(), [str(index) for index in range(200)]
    create_files(store.mounts[1] / name for name in names)
    with Client(store.mounts[0], PRELOAD_PREFIX) as client:
        client.call(warm_up)
        previous_count = count_served_requests(store)
        client.call(unlink_files, names)
        assert count_served_requests(store) - previous_count <= 1.3 * len(names)
    assert os.listdir(store.mounts[1]) == []


def count_read_calls(process_id):
    with open(f"/proc/{process_id}/io") as counters:
        return int(dict(line.split(": ") for line in counters)["syscr"])


def test_depth_of_the_directory_costs_no_requests(start_store):
    store, depth, file_count = start_store(), 60, 100
    directory = store.mounts[0].joinpath(*["d"] * depth)
    directory.mkdir(parents=True)
    names = [f"{directory}/{index}" for index in range(file_count)]
    daemon_id = store.get_node(0)["pid"]
    with Client(store.mounts[0], PRELOAD_PREFIX) as client:
        for _ in range(5):
            client.call(warm_up, str(directory))
        for function in (create_files, unlink_files):
            previous_count = count_read_calls(daemon_id)  # One for each FUSE request.
            client.call(function, names)
            assert count_read_calls(daemon_id) - previous_count < file_count * depth / 2


def create_and_get_path(path):
    with open_descriptor(path, CREATE_FLAGS) as descriptor:
        return os.readlink(f"/proc/self/fd/{descriptor}")


@pytest.mark.parametrize("rank", [0, 1])
def test_cached_directory_follows_each_change_of_its_path(client, directories, rank):
    local, changed = directories[0], directories[rank]
    (changed / "a/b").mkdir(parents=True)
    for _ in range(5):
        client.call(warm_up, f"{local}/a/b")
    client.call(create_files, [f"{local}/a/b/old"])
    (changed / "a").rename(changed / "moved")
    (changed / "a/b").mkdir(parents=True)
    client.call(create_files, [f"{local}/a/b/new"])
    assert client.call(create_and_get_path, f"{local}/moved/b/x") == f"{local}/moved/b/x"
    (changed / "moved").rename(changed / "last")
    assert client.call(create_and_get_path, f"{local}/last/b/y") == f"{local}/last/b/y"
    client.call(unlink_files, [f"{local}/last/b/x"])
    for function, name in [(unlink_files, "a/b/old"), (create_files, "moved/b/z")]:
        client.call(warm_up, f"{local}/last/b")
        with expect_errno(errno.ENOENT):
            client.call(function, [f"{local}/{name}"])
    assert os.listdir(directories[2] / "a/b") == ["new"]
    assert sorted(os.listdir(directories[2] / "last/b")) == ["old", "y"]


def get_lowest_free_descriptor():
    with open_descriptor("/", os.O_PATH) as descriptor:
        return descriptor


def test_create_in_another_directory_gets_the_lowest_descriptor(client, directories):
    for name in ("a", "b"):
        (directories[0] / name).mkdir()
    for _ in range(5):
        client.call(warm_up, "a")
    assert client.call(get_lowest_free_descriptor) == client.call(os.open, "b/file", CREATE_FLAGS)


def test_pending_unlink_does_not_lock_its_directory(start_store):
    store = start_store(2)
    with Client(store.mounts[0], PRELOAD_PREFIX) as client:
        client.call(warm_up)
        client.call(create_files, ["removed", "kept"])
        with pause_process(store.get_node(1)["pid"]):
            client.start_call(os.unlink, "removed")
            time.sleep(0.1)
            # A name that is too long is refused without another node, but under the lock.
            with expect_errno(errno.ENAMETOOLONG):
                os.mkdir(store.mounts[0] / ("x" * 256))
        client.finish_call()
    assert os.listdir(store.mounts[1]) == ["kept"]


def test_watcher_without_the_library_gets_each_event(client, directories):
    instance, _ = add_watch(directories[0])
    with open(instance, "rb"):
        client.call(create_files, ["local"])
        (directories[1] / "remote").touch()
        client.call(unlink_files, ["local", "remote"])
        assert read_events(instance) == ["create local", "close_write local", "delete local",
                                         "delete remote"]


def open_existing_name(name, flags):
    warm_up()
    with open_descriptor(name, flags) as descriptor:
        return os.fstat(descriptor).st_ino


@pytest.mark.parametrize("creating_rank", [0, 1])
def test_create_opens_an_existing_name(client, directories, creating_rank):
    directory = directories[creating_rank]
    for name in ("kept", "emptied", "exclusive"):
        (directory / name).write_bytes(b"data")
    (directory / "link").symlink_to("target")
    (directory / "directory").mkdir()
    os.mkfifo(directory / "fifo")
    for name, flags in [("kept", CREATE_FLAGS), ("emptied", CREATE_FLAGS | os.O_TRUNC),
                        ("link", CREATE_FLAGS), ("fifo", os.O_RDWR | os.O_CREAT)]:
        assert client.call(open_existing_name, name, flags) == (directory / name).stat().st_ino
    for name, flags, code in [("exclusive", os.O_EXCL, errno.EEXIST),
                              ("directory", 0, errno.EISDIR), ("missing/file", 0, errno.ENOENT)]:
        with expect_errno(code):
            client.call(open_existing_name, name, CREATE_FLAGS | flags)
    contents = [(directories[2] / name).read_bytes() for name in ("kept", "emptied", "target")]
    assert contents == [b"data", b"", b""]


def test_create_keeps_the_name_of_an_open_file(client, paths):
    with open(paths[0], "wb") as file:
        client.call(open_existing_name, "file", CREATE_FLAGS)
        assert os.readlink(f"/proc/self/fd/{file.fileno()}") == str(paths[0])


def create_at_descriptor_limit(name):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
    with expect_errno(errno.EMFILE):
        create_files([name])
    os.unlink("removed")
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    return os.open(name, os.O_PATH) >= 0


def test_calls_at_the_descriptor_limit_hide_no_file(client, directories):
    for name in ("file", "removed"):
        (directories[1] / name).touch()
    assert client.call(create_at_descriptor_limit, "file")
    assert os.listdir(directories[2]) == ["file"]


def unlink_after_warm_up(name, directory="."):
    warm_up(directory)
    os.unlink(name)


def test_unlink_treats_each_kind_of_name_as_the_kernel_does(client, directories):
    directory = directories[1]
    (directory / "open").write_bytes(b"data")
    (directory / "linked").touch()
    os.link(directory / "linked", directory / "kept")
    (directory / "link").symlink_to("kept")
    (directory / "directory").mkdir()
    with open(directories[0] / "open", "rb") as file:
        for name in ("open", "linked", "link"):
            client.call(unlink_after_warm_up, name)
        assert (file.read(), os.fstat(file.fileno()).st_nlink) == (b"data", 0)
    for name, code in [("directory", errno.EISDIR), ("missing", errno.ENOENT),
                       ("kept/", errno.ENOTDIR), ("x" * 256, errno.ENAMETOOLONG)]:
        with expect_errno(code):
            client.call(unlink_after_warm_up, name)
    assert sorted(os.listdir(directories[2])) == ["directory", "kept"]
    assert (directories[0] / "kept").stat().st_nlink == 1


def unlink_protected_file(mount_arguments, code):
    for _ in range(5):  # The last ones use a cached descriptor of the directory.
        warm_up(os.getcwd())
    path = os.path.abspath("file")
    subprocess.check_call(["mount", *mount_arguments])
    with expect_errno(code):
        os.unlink(path)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts need root")
@pytest.mark.parametrize("protection", ["file", "directory", "store"])
def test_later_mount_protects_a_file(shared_mounts, directories, paths, protection):
    arguments, code = {
        "file": (["--bind", paths[0], paths[0]], errno.EBUSY),
        "directory": (["--bind", "-o", "ro", directories[0], directories[0]], errno.EROFS),
        "store": (["-i", "-o", "remount,bind,ro", shared_mounts[0]], errno.EROFS)}[protection]
    paths[1].touch()
    with Client(directories[0], ["unshare", "--mount", *PRELOAD_PREFIX]) as client:
        client.call(unlink_protected_file, arguments, code)
    assert paths[1].exists()


def claim_names(unused_index, function, names):
    """Returns the `names` for which `function` has succeeded."""
    claimed = []
    for name in names:
        warm_up()
        with contextlib.suppress(FileExistsError, FileNotFoundError):
            function([name])
            claimed.append(name)
    return claimed


def create_exclusively(names):
    create_files(names, CREATE_FLAGS | os.O_EXCL)


def test_each_name_has_one_creator_and_one_remover(directories):
    names = [str(index) for index in range(10)]
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(Client(directory, PRELOAD_PREFIX))
                   for directory in directories[:2] * 2]
        for function in (create_exclusively, unlink_files):
            claims = call_concurrently(clients, claim_names, function, names)
            assert sorted(sum(claims, [])) == names
    assert os.listdir(directories[2]) == []


def unlink_repeatedly(name, count):
    for _ in range(count):
        wait_until(lambda: os.path.exists(name), poll_seconds=0)
        os.unlink(name)


def test_unlink_leaves_a_successor_alone(client, directories, paths):
    def create_successor():
        with contextlib.suppress(FileExistsError):
            create_exclusively([paths[0]])
            return True

    count = 300
    instance, _ = add_watch(directories[0])
    with open(instance, "rb"):
        client.start_call(unlink_repeatedly, "file", count)
        for _ in range(count + 1):
            wait_until(create_successor, poll_seconds=0)
        client.finish_call()
        assert read_events(instance)[-2:] == ["create file", "close_write file"]
    assert paths[1].exists()


def test_unlink_of_a_killed_process_ends_before_it_is_reaped(start_store):
    store = start_store(2)
    with Client(store.mounts[0], PRELOAD_PREFIX) as client:
        client.call(warm_up)
        client.call(create_files, ["file"])
        client_pid = client.call(os.getpid)
        with pause_process(store.get_node(1)["pid"]):
            client.start_call(os.unlink, "file")
            wait_until(lambda: hex(ANNOUNCE_CALL_COMMAND)
                       in Path(f"/proc/{client_pid}/syscall").read_text().split())
            time.sleep(0.2)
            os.kill(client_pid, signal.SIGKILL)
            time.sleep(0.2)
            assert not os.waitid(os.P_PID, client_pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    (store.mounts[0] / "file").write_bytes(b"retry")
    assert (store.mounts[1] / "file").read_bytes() == b"retry"


def cycle_lock_file(unused_index, count):
    for _ in range(count):
        while True:
            with contextlib.suppress(FileExistsError):
                create_exclusively(["lock"])
                break
        os.unlink("lock")


def watch_through_the_library():
    libc = ctypes.CDLL(None)
    assert libc.inotify_add_watch(libc.inotify_init(), b".", EVENT_MASK) >= 0


@pytest.mark.parametrize("is_watch_known", [True, False])
def test_watcher_gets_the_events_of_a_lock_file(start_store, is_watch_known):
    mount, count = start_store().mounts[0], 100
    instance, _ = add_watch(mount)
    with contextlib.ExitStack() as stack:
        stack.enter_context(open(instance, "rb"))
        clients = [stack.enter_context(Client(mount, PRELOAD_PREFIX)) for _ in range(3)]
        if is_watch_known:
            clients[0].call(watch_through_the_library)
        call_concurrently(clients, cycle_lock_file, count)
        events = [event for event in read_events(instance) if event != "close_write lock"]
        assert events == ["create lock", "delete lock"] * len(clients) * count


def test_unreachable_directory_costs_one_timeout(start_store):
    timeout_seconds = 8
    store = start_store(3, "--io-timeout", f"{timeout_seconds}s")
    directory = store.mounts[0] / "directory"
    directory.mkdir()
    with contextlib.ExitStack() as stack:
        calls = []
        for function in (create_exclusively, unlink_files):
            for warm_up_count in (0, 2):
                client = stack.enter_context(Client("/", PRELOAD_PREFIX))
                client.call(os.getpid)
                for _ in range(warm_up_count):
                    client.call(warm_up, str(directory))
                calls.append((client, function))
        stack.enter_context(pause_process(*(store.get_node(rank)["pid"] for rank in (1, 2))))
        time.sleep(3)  # The node's lease expires.
        start_time = time.monotonic()
        for client, function in calls:
            client.start_call(function, [f"{directory}/file"])
        for client, _ in calls:
            with expect_errno(errno.EIO):
                client.finish_call()
        assert time.monotonic() - start_time < 1.9 * timeout_seconds
