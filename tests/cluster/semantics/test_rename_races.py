"""Calls whose lookups race with another node's `rename`."""

import contextlib
import ctypes
import errno
import functools
import os
import random
from pathlib import Path

import pytest

from support.posix import MIB, open_descriptor, run_in_parallel, run_io_uring_operation
from support.renames import TASK_COUNT, claim_tasks, create_tasks

pytest_plugins = ["posix_fixtures"]

AT_FDCWD = -100


@pytest.mark.sanitizer
@pytest.mark.parametrize("separator", ["/", "-"], ids=["other_directory", "same_directory"])
@pytest.mark.parametrize("create_task", [Path.touch, Path.mkdir])
def test_one_of_concurrent_equal_renames_succeeds(directories, separator, create_task):
    create_tasks(directories[0], separator, create_task)
    assert claim_tasks(directories, separator) == list(range(TASK_COUNT))


@pytest.mark.parametrize("is_replaced", [False, True], ids=["removed", "replaced"])
def test_one_of_concurrent_renames_to_an_outdated_name_succeeds(directories, is_replaced):
    create_tasks(directories[0], "/", Path.touch)
    for index in range(TASK_COUNT):
        targets = [directory / f"new/{index}" for directory in directories]
        targets[0].touch()
        for target in targets[1:]:
            target.stat()
        targets[0].unlink()
        if is_replaced:
            targets[0].touch()
    assert claim_tasks(directories, "/") == list(range(TASK_COUNT))


def rename_exclusively(source, target):
    libc, rename_noreplace = ctypes.CDLL(None, use_errno=True), 1
    if libc.renameat2(AT_FDCWD, source.encode(), AT_FDCWD, target.encode(), rename_noreplace):
        raise OSError(ctypes.get_errno(), "renameat2")


def test_exclusive_rename_below_a_directory_with_the_new_name(directories, monkeypatch):
    (directories[1] / "old/old").mkdir(parents=True)
    monkeypatch.chdir(directories[0])
    with pytest.raises(FileExistsError):
        os.mkdir("old")
    (directories[1] / "old").rename(directories[1] / "new")
    rename_exclusively("new/old", "new/new")
    assert os.listdir("new") == ["new"]


@pytest.mark.parametrize("create_task", [Path.touch, os.mkfifo])
def test_one_of_concurrent_io_uring_renames_succeeds(directories, create_task):
    def rename_with_io_uring(*paths):
        rename_opcode, buffers = 35, [ctypes.create_string_buffer(path.encode()) for path in paths]
        source, target = map(ctypes.addressof, buffers)
        if result := run_io_uring_operation(rename_opcode, AT_FDCWD, target, source,
                                            AT_FDCWD % 2**32):
            raise OSError(-result, "IORING_OP_RENAMEAT")

    create_tasks(directories[0], "-", create_task)
    assert claim_tasks(directories, "-", rename_with_io_uring) == list(range(TASK_COUNT))


def test_losers_of_an_exclusive_rename_get_enoent(directories):
    create_tasks(directories[0], "-", Path.touch)
    assert claim_tasks(directories, "-", rename_exclusively) == list(range(TASK_COUNT))


def test_one_of_concurrent_renames_succeeds_beside_a_readahead(directories):
    def rename_after_readahead(source, target):
        descriptor = descriptors[Path(source).parent]
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        os.posix_fadvise(descriptor, 0, MIB, os.POSIX_FADV_WILLNEED)
        os.rename(source, target)

    (directories[0] / "input").write_bytes(b"x" * MIB)
    create_tasks(directories[0], "-", Path.touch)
    with contextlib.ExitStack() as stack:
        descriptors = {path: stack.enter_context(open_descriptor(path / "input", os.O_RDONLY))
                       for path in directories}
        assert claim_tasks(directories, "-", rename_after_readahead) == list(range(TASK_COUNT))


def test_lock_that_is_taken_by_rename_has_one_holder(directories):
    def count_failed_releases(directory):
        count = 0
        for _ in range(2500):
            with contextlib.suppress(FileNotFoundError):
                os.rename(directory / "free", directory / "held")
                count += 1
                os.rename(directory / "held", directory / "free")
                count -= 1
        return count

    (directories[0] / "free").touch()
    assert not any(run_in_parallel(count_failed_releases, directories))


def test_rename_between_hard_links_changes_nothing(directories):
    first, second = directories[0] / "first", directories[0] / "second"
    first.write_text("data")
    os.link(first, second)
    with open(first) as file:
        first.rename(second)
        assert os.fstat(file.fileno()).st_nlink == 2
        assert os.readlink(f"/proc/self/fd/{file.fileno()}") == str(first)
    for directory in directories:
        assert {path.name: (path.read_text(), path.stat().st_nlink)
                for path in directory.iterdir()} == {"first": ("data", 2), "second": ("data", 2)}


def test_create_gives_no_enoent_while_a_symlink_comes_and_goes(directories):
    def create_file():
        with contextlib.suppress(BlockingIOError):  # Both of the kernel's attempts met a symlink.
            os.close(os.open(directories[0] / "name", os.O_CREAT | os.O_WRONLY))

    def replace_by_symlink(directory):
        with contextlib.suppress(FileNotFoundError, FileExistsError):
            os.unlink(directory / "name")
            os.symlink("target", directory / "name")
            os.unlink(directory / "name")

    (directories[0] / "target").touch()
    steps = [create_file,
             *(functools.partial(replace_by_symlink, path) for path in directories[1:])]
    run_in_parallel(lambda step: [step() for _ in range(2000)], steps)


def test_calls_on_names_that_are_being_renamed_give_no_estale(directories):
    def collect_errors(directory):
        codes = set()
        for _ in range(2500):
            source, target = (directory / name for name in random.sample("abc", 2))
            try:
                random.choice(calls)(source, target)
            except OSError as error:
                codes.add(error.errno)
        return codes

    calls = [os.rename, os.rename, os.link, os.link, lambda path, _: path.unlink(),
             lambda path, _: os.close(os.open(path, os.O_CREAT | os.O_WRONLY))]
    codes = set().union(*run_in_parallel(collect_errors, 2 * directories))
    assert codes <= {errno.ENOENT, errno.EEXIST}


@pytest.mark.parametrize("use_name", [os.stat, lambda name: os.rename(name, "last")],
                         ids=["stat", "rename"])
def test_new_name_is_usable_after_a_lookup_of_the_old_one(directories, monkeypatch, use_name):
    (directories[1] / "old").touch()
    monkeypatch.chdir(directories[0])
    with pytest.raises(FileExistsError):
        os.mkdir("old")
    (directories[1] / "old").rename(directories[1] / "new")
    use_name("new")


@pytest.mark.skipif(os.geteuid() != 0, reason="dropping a capability needs root")
def test_hidden_path_open_follows_a_failed_call_on_the_old_name(store, monkeypatch):
    # Like Yama, this hides the calls of the test but not their thread ids.
    store.command_prefix = ["setpriv", "--bounding-set", "-sys_ptrace"]
    store.start(2)
    local, remote = store.mounts
    (remote / "old").touch()
    with monkeypatch.context() as patch:
        patch.chdir(local)
        with pytest.raises(FileExistsError):
            os.mkdir("old")
        (remote / "old").rename(remote / "new")
        with open_descriptor("new", os.O_PATH) as descriptor:
            assert os.fstat(descriptor).st_nlink == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="dropping a capability needs root")
@pytest.mark.xfail(strict=True, raises=OSError, reason="the kernel does not repeat that lookup")
def test_hidden_creation_of_the_new_name_of_a_file_gives_eexist(store, monkeypatch):
    store.command_prefix = ["setpriv", "--bounding-set", "-sys_ptrace"]
    store.start(2)
    local, remote = store.mounts
    (remote / "old").touch()
    with monkeypatch.context() as patch:
        patch.chdir(local)
        with pytest.raises(FileExistsError):
            os.mkdir("old")
        (remote / "old").rename(remote / "new")
        with pytest.raises(FileExistsError):
            os.mkdir("new")
