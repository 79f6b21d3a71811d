"""Names, directories and attributes, changed on one node and observed on another."""

import ctypes
import errno
import os
import stat
import struct
import subprocess
import time
from pathlib import Path

import pytest

from support.posix import MIB, expect_errno, open_descriptor, repeat_in_background, run_in_parallel

pytest_plugins = ["posix_fixtures"]

AT_FDCWD = -100
RENAME_NOREPLACE = 1
RENAME_EXCHANGE = 2


def rename_with_flags(source, destination, flags):
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.renameat2(AT_FDCWD, bytes(source), AT_FDCWD, bytes(destination), flags) != 0:
        raise OSError(ctypes.get_errno(), "renameat2")


@pytest.mark.sanitizer
def test_names_are_never_stale(paths):
    assert not paths[1].exists()
    paths[0].write_bytes(b"file")
    assert paths[1].is_file()
    paths[0].unlink()
    assert not paths[1].exists()
    paths[0].mkdir()
    assert paths[1].is_dir()
    paths[0].rmdir()
    paths[0].symlink_to("target")
    assert os.readlink(paths[1]) == "target"


def test_exclusive_create_has_one_winner(directories):
    def create_files(directory):
        created = []
        for index in range(100):
            try:
                (directory / str(index)).touch(exist_ok=False)
                created.append(index)
            except FileExistsError:
                pass
        return created

    assert sorted(sum(run_in_parallel(create_files, directories * 2), [])) == list(range(100))


def test_names_are_bytes_up_to_255(directories):
    names = {b"\xff\xfe \n\\", b"n" * 255}
    for name in names:
        os.mknod(bytes(directories[0]) + b"/" + name)
    assert set(os.listdir(bytes(directories[1]))) == names
    with expect_errno(errno.ENAMETOOLONG):
        (directories[0] / ("n" * 256)).touch()


def test_rmdir_needs_an_empty_directory_and_ends_creates(paths):
    paths[0].mkdir()
    (paths[1] / "child").touch()
    with expect_errno(errno.ENOTEMPTY):
        paths[0].rmdir()
    (paths[2] / "child").unlink()
    with open_descriptor(paths[1], os.O_DIRECTORY) as directory:
        paths[0].rmdir()
        with expect_errno(errno.ENOENT):
            os.mkdir("late", dir_fd=directory)


def test_directory_rename_moves_the_tree(directories):
    (directories[0] / "old/inner").mkdir(parents=True)
    (directories[1] / "old/inner/file").write_bytes(b"data")
    (directories[2] / "old").rename(directories[2] / "new")
    assert not (directories[1] / "old/inner/file").exists()
    assert (directories[1] / "new/inner/file").read_bytes() == b"data"


def test_rename_flags(directories):
    first, second, third = (directories[0] / name for name in "abc")
    first.write_bytes(b"a")
    second.write_bytes(b"b")
    with expect_errno(errno.EEXIST):
        rename_with_flags(first, second, RENAME_NOREPLACE)
    with expect_errno(errno.EINVAL):
        rename_with_flags(first, second, RENAME_EXCHANGE)
    rename_with_flags(first, third, RENAME_NOREPLACE)
    contents = {path.name: path.read_bytes() for path in directories[1].iterdir()}
    assert contents == {"b": b"b", "c": b"a"}


@pytest.mark.sanitizer
@pytest.mark.parametrize("file_type", ["file", "symlink"])
def test_path_never_fails_while_rename_replaces_it(directories, paths, file_type):
    contents = b"complete"
    (directories[0] / "target").write_bytes(contents)
    paths[0].write_bytes(contents)

    def replace_path():
        temporary = directories[0] / "temporary"
        if file_type == "file":
            temporary.write_bytes(contents)
        else:
            temporary.symlink_to("target")
        temporary.rename(paths[0])

    def read_repeatedly(path):
        for _ in range(1000):
            assert path.stat().st_size == len(contents)
            assert path.read_bytes() == contents
            os.chown(path, os.getuid(), os.getgid())

    with repeat_in_background(replace_path):
        run_in_parallel(read_repeatedly, paths * 2)


def test_directory_is_never_absent_while_rename_replaces_it(directories, paths):
    paths[0].mkdir()

    def replace_directory(node_index):
        temporary = directories[node_index] / f"temporary-{node_index}"
        temporary.mkdir()
        temporary.rename(paths[node_index])

    with repeat_in_background(lambda: replace_directory(0)):
        with repeat_in_background(lambda: replace_directory(1)):
            for _ in range(3000):
                assert os.listdir(paths[2]) == []
                paths[2].chmod(0o755)


def test_listing_shows_each_stable_entry_once(directories):
    names = [f"stable-{index}" for index in range(3000)]
    run_in_parallel(lambda worker: [os.mknod(directories[worker] / name)
                                    for name in names[worker::3]], range(3))
    listed = []
    with os.scandir(directories[1]) as entries:
        for entry in entries:
            if entry.name.startswith("stable"):
                listed.append(entry.name)
                if len(listed) % 10 == 0:
                    (directories[0] / entry.name).rename(directories[0] / f"moved-{len(listed)}")
    assert sorted(listed) == sorted(names)


def test_rewinddir_shows_new_entries(directories):
    with open_descriptor(directories[1], os.O_DIRECTORY) as directory:
        assert os.listdir(directory) == []
        (directories[0] / "new").mkdir()
        assert os.listdir(directory) == ["new"]


def test_seekdir_resumes_a_listing(directories):
    libc = ctypes.CDLL(None, use_errno=True)
    libc.opendir.restype = libc.readdir.restype = ctypes.c_void_p
    libc.telldir.restype = ctypes.c_long
    name_offset = 19  # Of `d_name` in `struct dirent`.

    def read_names():
        ctypes.set_errno(0)
        while entry := libc.readdir(stream):
            yield ctypes.string_at(entry + name_offset).decode()

    for index in range(300):
        (directories[0] / f"{index:0200}").touch()
    stream = ctypes.c_void_p(libc.opendir(bytes(directories[1])))
    try:
        names, positions = zip(*((name, libc.telldir(stream)) for name in read_names()))
        libc.seekdir(stream, ctypes.c_long(positions[9]))
        assert tuple(read_names()) == names[10:]
        (directories[0] / names[5]).unlink()
        libc.seekdir(stream, ctypes.c_long(positions[9]))
        assert (tuple(read_names()), ctypes.get_errno()) == (names[10:], 0)
    finally:
        libc.closedir(stream)


@pytest.mark.parametrize("is_synced", [False, True], ids=["unsynced", "synced"])
@pytest.mark.parametrize("offset", [0, 64 << 20])
@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_RDWR], ids=["write", "read_write"])
def test_writer_sees_the_mtime_that_another_node_sets(paths, flags, offset, is_synced):
    with open_descriptor(paths[0], flags | os.O_CREAT) as writer:
        for mtime in (1000, 2**32, 2000):
            os.pwrite(writer, b"data", offset)
            assert abs(os.fstat(writer).st_mtime - time.time()) < 1000
            if is_synced:
                os.fsync(writer)
            os.utime(paths[1], (mtime, mtime))
            assert [os.fstat(writer).st_mtime, paths[0].stat().st_mtime] == [mtime] * 2
    assert [path.stat().st_mtime for path in paths] == [2000] * 3


def test_mode_and_mtime_reach_other_nodes(paths):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT, 0o400) as writer:
        os.write(writer, b"data")
        os.ftruncate(writer, 3)
        os.utime(writer, ns=(0, 1234567890123456789))  # As cp -p does, before close.
    status = paths[1].stat()
    assert (status.st_mode, status.st_size) == (stat.S_IFREG | 0o400, 3)
    assert status.st_mtime_ns == 1234567890123456789
    paths[2].chmod(0o751)
    os.utime(paths[2])
    assert stat.S_IMODE(paths[1].stat().st_mode) == 0o751
    assert paths[1].stat().st_mtime == pytest.approx(time.time(), abs=600)


@pytest.mark.parametrize("create_entry", [Path.touch, Path.mkdir])
def test_atime_and_mtime_are_set_separately(paths, create_entry):
    def get_times(path):
        status = path.stat()
        return status.st_atime_ns, status.st_mtime_ns

    create_entry(paths[0])
    os.utime(paths[0], ns=(0, 2_000_000_002))
    assert get_times(paths[1]) == (0, 2_000_000_002)
    subprocess.run(["touch", "-a", "--date=@3", paths[2]], check=True)
    assert get_times(paths[1]) == (3 * 10**9, 2_000_000_002)
    subprocess.run(["touch", "-m", "--date=@4", paths[2]], check=True)
    assert get_times(paths[1]) == (3 * 10**9, 4 * 10**9)
    subprocess.run(["touch", "-a", paths[0]], check=True)
    assert get_times(paths[1]) == (pytest.approx(time.time_ns(), abs=600 * 10**9), 4 * 10**9)


def test_only_the_stores_user_can_own_a_file(paths):
    paths[0].touch()
    os.chown(paths[1], os.getuid(), os.getgid())
    with expect_errno(errno.EPERM):
        os.chown(paths[1], os.getuid() + 1, -1)
    assert paths[0].stat().st_uid == os.getuid()


def test_listing_has_the_inode_number_of_the_current_parent(directories):
    def read_parent_inode(path):
        # `ls` would take the number from `stat`, and `os.scandir` skips the entry.
        with open_descriptor(path, os.O_RDONLY) as descriptor:
            buffer = ctypes.create_string_buffer(4096)
            assert ctypes.CDLL(None).getdents64(descriptor, buffer, len(buffer)) > 0
        inode, name = struct.unpack_from("=24xQ11x3s", buffer)  # The second `dirent64`.
        assert name == b"..\0"
        return inode

    old_parent, new_parent = (directories[0] / name for name in ("old", "new"))
    (old_parent / "child").mkdir(parents=True)
    new_parent.mkdir()
    assert read_parent_inode(directories[1] / "old/child") == old_parent.stat().st_ino
    (old_parent / "child").rename(new_parent / "child")
    assert read_parent_inode(directories[1] / "new/child") == new_parent.stat().st_ino


def test_unsupported_calls_fail_with_their_fallback_errno(directories, paths):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as descriptor:
        libc = ctypes.CDLL(None, use_errno=True)
        insert_range = 0x20  # FALLOC_FL_INSERT_RANGE
        assert libc.fallocate(descriptor, insert_range, ctypes.c_long(0), ctypes.c_long(MIB)) == -1
        assert ctypes.get_errno() == errno.EOPNOTSUPP
    with expect_errno(errno.EPERM):
        os.mknod(directories[0] / "null", stat.S_IFCHR | 0o600, os.makedev(1, 3))
    with expect_errno(errno.EOPNOTSUPP):
        os.setxattr(paths[0], "user.name", b"value")
    with expect_errno(errno.EOPNOTSUPP):
        os.open(directories[0], os.O_TMPFILE | os.O_WRONLY)


def test_statfs_reports_capacity(directories):
    usage = os.statvfs(directories[0])
    assert 0 < usage.f_bavail <= usage.f_blocks
    assert usage.f_namemax == 255


def test_standard_tools_copy_measure_and_remove_a_tree(directories):
    def run_shell(node, script):
        return subprocess.run(["bash", "-euo", "pipefail", "-c", script], cwd=directories[node],
                              check=True, stdout=subprocess.PIPE, text=True, timeout=120).stdout

    run_shell(0, "mkdir -p tree/a/b; head -c 2M /dev/urandom >tree/a/b/data; ln -s a tree/link")
    run_shell(1, "cp -a tree copied; mkdir extracted; tar -cS -C tree . | tar -x -C extracted")
    run_shell(2, "diff -r tree copied; diff -r tree extracted")
    assert run_shell(2, "find copied -name data") == "copied/a/b/data\n"
    assert run_shell(2, "du -k copied/a/b/data").split()[0] == "2048"
    run_shell(0, "rm -r tree copied extracted")
    assert os.listdir(directories[1]) == []


@pytest.mark.parametrize("new_name", ["renamed", "parent/moved"])
def test_getcwd_follows_a_local_rename(directories, monkeypatch, new_name):
    for name in ["old/inner", "parent"]:
        (directories[1] / name).mkdir(parents=True)
    monkeypatch.chdir(directories[0] / "old/inner")
    (directories[0] / "old").rename(directories[0] / new_name)
    assert os.getcwd() == str(directories[0] / new_name / "inner")
    assert os.listdir(directories[0] / new_name / "inner") == []
    assert os.getcwd() == str(directories[0] / new_name / "inner")


@pytest.mark.sanitizer
def test_directory_that_another_node_moved_can_be_renamed(directories):
    for name in ["a/moved", "b", "c"]:
        (directories[0] / name).mkdir(parents=True)
    # The descriptor keeps the directory's old entry in the kernel.
    with open_descriptor(directories[0] / "a/moved", os.O_DIRECTORY) as descriptor:
        for _ in range(3):
            os.rename(directories[1] / "a/moved", directories[1] / "b/moved")
            os.rename(directories[0] / "b/moved", directories[0] / "c/moved")
            os.rename(directories[1] / "c/moved", directories[1] / "a/moved")
        os.mkdir("child", dir_fd=descriptor)
        assert os.listdir(directories[0] / "a/moved") == ["child"]
        assert os.path.samestat(os.fstat(descriptor), (directories[0] / "a/moved").stat())


def test_former_parent_can_be_reached_below_its_former_child(directories):
    (directories[0] / "outer/inner").mkdir(parents=True)
    with open_descriptor(directories[0] / "outer/inner", os.O_DIRECTORY) as inner:
        os.rename(directories[1] / "outer/inner", directories[1] / "inner")
        os.rename(directories[1] / "outer", directories[1] / "inner/outer")
        assert stat.S_ISDIR(os.stat("outer", dir_fd=inner).st_mode)
