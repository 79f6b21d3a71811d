"""Hard links, FIFOs and sockets, and descriptors of removed entries."""

import contextlib
import errno
import fcntl
import os
import shutil
import socket
import stat
import subprocess
import sys

import pytest

from support.posix import expect_errno, open_descriptor, repeat_in_background, run_in_parallel

pytest_plugins = ["posix_fixtures"]
pytestmark = pytest.mark.sanitizer


def test_names_of_a_file_share_its_inode_on_all_nodes(directories, paths):
    paths[0].write_text("first")
    assert [path.stat().st_nlink for path in paths] == [1, 1, 1]
    names = [f"link{index}" for index in range(8)]
    for link_count, name in enumerate(names, 2):
        os.link(paths[1], directories[1] / name)
        assert [path.stat().st_nlink for path in paths] == [link_count] * 3
    (directories[2] / names[0]).write_text("second")
    (directories[2] / names[1]).chmod(0o604)
    paths[0].unlink()
    for link_count, name in zip(range(len(names), 0, -1), names):
        status = (directories[0] / name).stat()
        assert (status.st_nlink, stat.S_IMODE(status.st_mode)) == (link_count, 0o604)
        assert (directories[0] / name).read_text() == "second"
        (directories[2] / name).unlink()


@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_WRONLY], ids=["read_write", "write"])
@pytest.mark.parametrize("removes_by_rename", [False, True], ids=["unlink", "rename"])
def test_open_file_can_be_linked_after_a_remote_name_is_removed(
    directories, paths, flags, removes_by_rename
):
    """The kernel refuses `link` if its own count, which it lowers at each removal, is 0."""
    local_link, remote_link = (directory / "link" for directory in directories[:2])
    with contextlib.ExitStack() as stack:
        descriptor = stack.enter_context(open_descriptor(paths[0], flags | os.O_CREAT))
        stack.enter_context(repeat_in_background(lambda: os.write(descriptor, b"x")))
        for _ in range(3):
            stack.enter_context(repeat_in_background(paths[0].stat))
        for _ in range(10):
            os.link(paths[1], remote_link)
            if removes_by_rename:
                (directories[0] / "other").touch()
                (directories[0] / "other").rename(local_link)
            local_link.unlink()
            os.link(paths[0], local_link)
            assert paths[2].stat().st_nlink == 2
            remote_link.unlink()
            os.link(paths[1], remote_link)
            local_link.unlink()


def test_link_and_unlink_change_the_ctime_and_keep_the_mtime(directories, paths):
    paths[0].touch()
    created = paths[2].stat()
    os.link(paths[1], directories[1] / "link")
    linked = paths[2].stat()
    (directories[0] / "link").unlink()
    unlinked = paths[2].stat()
    assert created.st_ctime_ns < linked.st_ctime_ns < unlinked.st_ctime_ns
    assert created.st_mtime_ns == unlinked.st_mtime_ns


def test_inode_numbers_differ_in_the_32_bits_that_cpio_keeps(directories):
    for index in range(200):
        (directories[0] / str(index)).touch()
    entries = list(os.scandir(directories[1]))
    assert [entry.inode() for entry in entries] == [entry.stat().st_ino for entry in entries]
    assert len({entry.inode() % 2**32 for entry in entries}) == 200


def test_link_refusals(directories, paths):
    paths[0].touch()
    (directories[0] / "directory").mkdir()
    for source, target, code in [("file", "directory", errno.EEXIST),
                                 ("directory", "link", errno.EPERM),
                                 ("missing", "link", errno.ENOENT)]:
        with expect_errno(code):
            os.link(directories[1] / source, directories[1] / target)
    assert paths[2].stat().st_nlink == 1


def test_one_of_concurrent_links_to_a_name_succeeds(directories):
    def try_lock(index):
        own_path = directories[index % 3] / f"owner{index}"
        own_path.write_text(str(index))
        try:
            os.link(own_path, own_path.with_name("lock"))
        except FileExistsError:
            pass
        return own_path.stat().st_nlink

    link_counts = run_in_parallel(try_lock, range(12))
    assert sorted(link_counts) == [1] * 11 + [2]
    assert (directories[0] / "lock").read_text() == str(link_counts.index(2))


def test_open_file_keeps_its_lock_and_data_as_its_names_change(directories, paths):
    with open_descriptor(paths[0], os.O_RDWR | os.O_CREAT) as descriptor:
        os.write(descriptor, b"data")
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.link(f"/proc/self/fd/{descriptor}", "link", follow_symlinks=True,
                dst_dir_fd=(directory := os.open(directories[0], os.O_PATH)))
        os.close(directory)
        paths[1].unlink()
        with open_descriptor(directories[2] / "link", os.O_RDONLY) as other:
            with expect_errno(errno.EAGAIN):
                fcntl.flock(other, fcntl.LOCK_SH | fcntl.LOCK_NB)
        assert os.fstat(descriptor).st_nlink == 1
        (directories[2] / "link").unlink()
        assert os.fstat(descriptor).st_nlink == 0
        assert os.pread(descriptor, 10, 0) == b"data"


def test_fifo_connects_processes_of_one_node(directories, paths):
    os.mkfifo(paths[0], 0o640)
    assert stat.filemode(paths[1].stat().st_mode) == "prw-r-----"
    assert not next(iter(os.scandir(directories[2]))).is_file()
    with subprocess.Popen(["sh", "-c", 'echo line > "$0"', paths[1]]):
        assert paths[1].read_text() == "line\n"


def test_socket_connects_processes_of_one_node(directories, monkeypatch):
    monkeypatch.chdir(directories[0])  # The path of a socket has at most 107 bytes.
    with socket.socket(socket.AF_UNIX) as server, socket.socket(socket.AF_UNIX) as client:
        server.bind("socket")
        server.listen()
        assert (directories[1] / "socket").is_socket()
        client.connect("socket")
        client.sendall(b"data")
        with server.accept()[0] as connection:
            assert connection.recv(10) == b"data"
        monkeypatch.chdir(directories[1])
        with socket.socket(socket.AF_UNIX) as remote, expect_errno(errno.ECONNREFUSED):
            remote.connect("socket")


def test_multiprocessing_runs_with_tmpdir_in_the_store(shared_mounts):
    script = ("import multiprocessing\n"
              "with multiprocessing.get_context('forkserver').Manager() as manager:\n"
              "    print(manager.list([1, 2]))\n")
    with open_descriptor(shared_mounts[0], os.O_PATH) as directory:
        environment = os.environ | {"TMPDIR": f"/proc/{os.getpid()}/fd/{directory}"}  # It is short.
        command = [sys.executable, "-c", script]
        output = subprocess.check_output(command, env=environment, timeout=60)
    assert output == b"[1, 2]\n"


@pytest.mark.parametrize("removing_node", [0, 1])
@pytest.mark.parametrize(
    "create, flags, remove",
    [pytest.param(os.mkdir, os.O_RDONLY, os.rmdir, id="directory"),
     pytest.param(os.mkfifo, os.O_RDWR, os.unlink, id="fifo")],
)
def test_fstat_works_after_the_removal(paths, create, flags, remove, removing_node):
    create(paths[2], 0o750)
    with open_descriptor(paths[0], flags) as descriptor:
        expected = paths[2].stat()
        remove(paths[removing_node])
        status = os.fstat(descriptor)
        assert (status.st_ino, status.st_mode) == (expected.st_ino, expected.st_mode)
        assert status.st_nlink == 0
        assert not paths[0].exists()


def test_concurrent_rmtree_calls_that_ignore_errors_raise_nothing(paths):
    for _ in range(10):
        for index in range(12):
            (paths[0] / f"{index % 3}/{index}").mkdir(parents=True)
        run_in_parallel(lambda path: shutil.rmtree(path, ignore_errors=True), paths * 2)
        shutil.rmtree(paths[0], ignore_errors=True)
        assert not paths[1].exists()


def test_links_succeed_during_another_nodes_appends(directories, paths):
    def append_line():
        with open(paths[1], "ab") as file:
            file.write(b"line\n")

    def repeat_links(name):
        (directories[0] / name).mkdir()
        for _ in range(200):
            os.link(paths[0], directories[0] / name / "link")
            os.unlink(directories[0] / name / "link")

    paths[0].touch()
    with open_descriptor(paths[0], os.O_RDONLY), repeat_in_background(append_line):
        run_in_parallel(repeat_links, ["first", "second"])
    assert paths[0].stat().st_nlink == 1
