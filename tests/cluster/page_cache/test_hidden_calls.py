"""Calls that /proc hides from the daemon, as Yama does. Here the store is in a PID namespace."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
from pathlib import Path

import pytest

from support.appends import SIZE_CHANGES, check_appends_during_truncates, check_interrupted_append
from support.client import Client
from support.posix import (CACHE_MODES, KERNEL_VERSION, MIB, RWF_NOAPPEND, make_unreadable,
                           map_beyond_end, map_file, open_descriptor, run_in_parallel,
                           transfer_asynchronously, transfer_with_io_uring)
from support.renames import TASK_COUNT, claim_tasks, create_tasks
from support.store import Store, wait_for_exit
from support.system import BIN_DIRECTORY, PRELOAD_PREFIX

pytest_plugins = ["posix_fixtures"]
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="PID namespaces need root")


@pytest.fixture(scope="module", params=CACHE_MODES)
def shared_mounts(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("hidden")
    script = 'echo "$MAYFLY_MOUNTS"; until [ -e "$0" ]; do sleep 0.05; done'
    with Store(directory / "store") as store:
        store.environment.update(CACHE_MODES[request.param])
        job = store.spawn_cli("run", *store.get_options(3), "--", "sh", "-c", script,
                              directory / "done",
                              command_prefix=["unshare", "--pid", "--fork", "--kill-child"])
        mounts = [Path(mount) for mount in job.stdout.readline().strip().split(":")]
        if len(mounts) != 3:
            raise RuntimeError(f"the store has not started: {wait_for_exit(job, None)}")
        yield mounts
        (directory / "done").touch()
        wait_for_exit(job)


def call_libc(name, *arguments):
    """Returns the result or a negated errno. Unlike `os`, it does not retry after EINTR."""
    result = getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments)
    return result if result >= 0 else -ctypes.get_errno()


@pytest.mark.parametrize("transfer", [transfer_asynchronously, transfer_with_io_uring])
def test_hidden_write_from_an_invalid_buffer_truncates_nothing(paths, transfer, write_unclosed):
    with open_descriptor(paths[0], os.O_RDWR | os.O_CREAT | os.O_DIRECT) as writer:
        write_unclosed(paths[1], b"remote", "ab")
        with mmap.mmap(-1, MIB) as buffer:
            make_unreadable(buffer)
            assert transfer(writer, buffer, MIB, is_write=True) == -errno.EFAULT
    assert paths[2].read_bytes() == b"remote"


@pytest.mark.parametrize("remote_size", [1, 9], ids=["shortened", "extended"])
def test_truncate_to_the_kernels_outdated_size_can_be_retried_at_once(paths, remote_size):
    paths[0].write_bytes(b"data")
    with open_descriptor(paths[0], os.O_RDWR) as descriptor:
        for _ in range(20):
            os.truncate(paths[1], remote_size)
            os.ftruncate(descriptor, 4)
            assert paths[2].stat().st_size == 4


def expect_eintr(is_strict):
    return pytest.mark.parametrize("command_prefix", [
        pytest.param(PRELOAD_PREFIX, id="preload"),
        pytest.param((), id="fuse", marks=pytest.mark.xfail(
            strict=is_strict, raises=AssertionError, reason="a reply cannot restart its call")),
    ])


@expect_eintr(is_strict=True)
def test_truncate_gives_no_eintr(directories, paths, write_unclosed, command_prefix):
    with Client(directories[0], command_prefix) as client:
        descriptor = client.call(os.open, "file", os.O_RDWR | os.O_CREAT)
        write_unclosed(paths[1], b"data", "ab")
        assert client.call(call_libc, "ftruncate", descriptor, ctypes.c_long(0)) == 0
        client.call(os.close, descriptor)
    assert paths[2].read_bytes() == b""


def truncate_with_c_api(remote_path):
    library, file = ctypes.CDLL(BIN_DIRECTORY.parent / "lib/libmayfly.so"), ctypes.c_void_p()
    assert library.mayfly_open(b"file", os.O_RDWR | os.O_CREAT, 0o644, ctypes.byref(file)) == 0
    with open_descriptor(remote_path, os.O_WRONLY) as writer:
        os.write(writer, b"data")
        return library.mayfly_ftruncate(file, ctypes.c_long(0)), library.mayfly_close(file)


def test_c_api_gives_no_eintr(directories, paths):
    with Client(directories[0]) as client:
        assert client.call(truncate_with_c_api, paths[1]) == (0, 0)
    assert paths[2].read_bytes() == b""


def read_after_replacing_a_mapped_page():
    flags = os.O_RDWR | os.O_APPEND  # Reads then bypass the page cache in both modes.
    with map_file("file") as mapping, open_descriptor("file", flags) as descriptor:
        mapping[0] = ord("D")
        os.write(descriptor, b"!")
        mapping.read()
        buffer = ctypes.create_string_buffer(9)
        return call_libc("pread", descriptor, buffer, len(buffer), ctypes.c_long(0)), buffer.value


@expect_eintr(is_strict=False)  # The read fails only within 1 s of the writeback.
def test_read_gives_no_eintr(directories, paths, command_prefix):
    paths[0].write_bytes(b"data")
    with Client(directories[0], command_prefix) as client:
        assert client.call(read_after_replacing_a_mapped_page) == (5, b"Data!")


def test_hidden_rwf_append_follows_an_unclosed_append(paths, write_unclosed):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as writer:
        write_unclosed(paths[1], b"first,", "ab")
        os.pwritev(writer, [b"second"], 0, os.RWF_APPEND)
    assert paths[2].read_bytes() == b"first,second"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a request lacks the call's flags")
def test_hidden_rwf_append_follows_an_unclosed_write_after_a_hole(paths):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as writer:
        with open_descriptor(paths[1], os.O_WRONLY) as remote:
            os.pwrite(remote, b"first,", 9)
            os.pwritev(writer, [b"second"], 0, os.RWF_APPEND)
    assert paths[2].read_bytes() == bytes(9) + b"first,second"


def test_hidden_appends_succeed_during_another_nodes_truncates(paths):
    # If one truncate's update gives the kernel the end of an append, and another truncate precedes
    # the next append, that one may be the rest of a call, and fails.
    check_appends_during_truncates(paths, min_append_count=3)


@pytest.mark.parametrize("change", SIZE_CHANGES)
def test_hidden_split_append_is_short_after_a_change_between_its_requests(paths, start_store,
                                                                          change):
    check_interrupted_append(paths, start_store(), change, last_byte=b"z")


def test_hidden_rwf_append_follows_another_nodes_truncate(paths):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as writer:
        os.write(writer, b"header,")
        os.truncate(paths[1], 0)
        os.pwritev(writer, [b"second"], 0, os.RWF_APPEND)
    assert paths[2].read_bytes() == b"second"


@pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="needs RWF_NOAPPEND")
def test_hidden_rwf_noappend_is_refused(paths):
    paths[0].write_bytes(b"old")
    with open_descriptor(paths[0], os.O_WRONLY | os.O_APPEND) as writer:
        with pytest.raises((NotImplementedError, OSError), match="not supported|unavailable"):
            os.pwritev(writer, [b"new"], 0, RWF_NOAPPEND)
        os.write(writer, b"!")
    assert paths[1].read_bytes() == b"old!"


@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_RDWR], ids=["write", "read_write"])
def test_hidden_write_fails_only_over_unseen_bytes_at_the_kernels_size(paths, flags,
                                                                       write_unclosed):
    def write_once(data, offset):
        return call_libc("pwrite", writer, data, len(data), ctypes.c_long(offset))

    paths[1].write_bytes(b"closed,")
    with open_descriptor(paths[0], flags) as writer:
        assert (write_once(b"C", 0), write_once(b"own,", 7)) == (1, 4)
        write_unclosed(paths[1], b"first,second", "ab")
        assert write_once(b"F", 11) == -errno.EINTR
        assert paths[2].read_bytes() == b"Closed,own,first,second"
        os.pwrite(writer, b"F", 11)
        write_unclosed(paths[1], b",third", "ab")
        assert write_once(b"T", 24) == 1
    assert paths[2].read_bytes() == b"Closed,own,First,second,Third"


@pytest.mark.parametrize("flags", [os.O_WRONLY | os.O_APPEND, os.O_RDWR], ids=["open", "fcntl"])
def test_hidden_appends_of_many_buffers_are_whole(paths, flags):
    def append_records(rank):
        with open_descriptor(paths[rank], flags | os.O_CREAT) as writer:
            fcntl.fcntl(writer, fcntl.F_SETFL, os.O_APPEND)
            for _ in range(50):
                os.writev(writer, [b"%d" % rank] * 299 + [b"\n"])

    run_in_parallel(append_records, [0, 1])
    assert set(paths[2].read_bytes().split()) == {b"0" * 299, b"1" * 299}


def test_hidden_read_updates_a_mapping_while_another_file_is_mapped(paths):
    for path in (paths[0], paths[0].with_name("other")):
        path.write_bytes(b"0")
    with map_file(path) as other, map_file(paths[0], mmap.ACCESS_READ) as mapping:
        assert other[:] == mapping[:] == b"0"
        with open(paths[0], "rb", 0) as reader, open(paths[1], "r+b", 0) as writer:
            for value in (b"1", b"2", b"3"):
                os.pwrite(writer.fileno(), value, 0)
                assert os.pread(reader.fileno(), 1, 0) == mapping[:] == value


def load_last_page(descriptor, offset):
    """The kernel's access gives EFAULT where a process would get SIGBUS."""
    address = map_beyond_end(descriptor, offset + mmap.PAGESIZE, mmap.PROT_READ)
    with open(os.memfd_create("copy"), "wb") as output:
        length = call_libc("write", output.fileno(), ctypes.c_void_p(address + offset), 1)
    call_libc("munmap", ctypes.c_void_p(address), ctypes.c_size_t(offset + mmap.PAGESIZE))
    return length == 1


def send_last_pages(descriptor, offset):
    position, length = ctypes.c_long(offset - mmap.PAGESIZE), mmap.PAGESIZE + 1
    with open(os.memfd_create("copy"), "wb") as output:
        return call_libc("sendfile", output.fileno(), descriptor, ctypes.byref(position),
                         ctypes.c_size_t(length)) == length


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="the kernel's size cannot be lowered while a truncate waits for the page")
@pytest.mark.parametrize("shared_mounts", ["page_cache"], indirect=True)
@pytest.mark.parametrize("read_last_page", [load_last_page, send_last_pages])
def test_last_page_is_readable_while_two_nodes_truncate(paths, read_last_page):
    size = 64 * MIB  # The kernel drops this many cached bytes before it locks the last page.

    def truncate_remotely_and_read():
        while os.pread(remote, 1, size + MIB - 1):
            pass
        os.ftruncate(remote, size + 1000)
        return read_last_page(local, size)

    with open(paths[0], "w+b") as local_file, open(paths[1], "r+b") as remote_file:
        local, remote = local_file.fileno(), remote_file.fileno()
        for _ in range(8):
            os.ftruncate(local, size + MIB)
            os.pread(local, size - 8 * MIB, 0)
            steps = [truncate_remotely_and_read, lambda: os.ftruncate(local, size + 3000)]
            assert run_in_parallel(lambda step: step(), steps)[0]


def test_mapping_of_a_hidden_reader_sees_another_nodes_close(paths):
    paths[1].write_bytes(b"0")
    with map_file(paths[0], mmap.ACCESS_READ) as mapping:
        for value in b"123456789":
            with open_descriptor(paths[1], os.O_WRONLY) as writer:
                os.write(writer, bytes([value]))
            assert mapping[0] == value


def test_hidden_open_of_a_path_that_is_being_replaced_succeeds(paths):
    paths[0].write_bytes(b"data")
    errors = []

    def replace_or_read(index):
        for _ in range(1000):
            if index == 0:
                paths[0].with_suffix(".new").write_bytes(b"data")
                paths[0].with_suffix(".new").rename(paths[0])
                continue
            try:
                paths[1].read_bytes()
            except OSError as error:
                errors.append(error)

    run_in_parallel(replace_or_read, range(5))
    assert errors == []


@pytest.mark.parametrize("separator, create_task",
                         [("/", Path.touch), ("-", os.mkfifo), ("-", Path.mkdir)])
def test_one_of_concurrent_hidden_renames_succeeds(directories, separator, create_task):
    create_tasks(directories[0], separator, create_task)
    assert claim_tasks(directories, separator) == list(range(TASK_COUNT))


@pytest.mark.parametrize("new_name", ["new", "directory/new"])
@pytest.mark.parametrize("renaming_rank", [0, 1])
def test_hidden_open_follows_a_rename(directories, new_name, renaming_rank):
    (directories[0] / "directory").mkdir()
    for flags in (os.O_RDONLY, os.O_PATH, os.O_WRONLY | os.O_CREAT):
        (directories[0] / "old").write_bytes(b"data")
        assert (directories[0] / "old").exists()
        (directories[renaming_rank] / "old").rename(directories[renaming_rank] / new_name)
        with open_descriptor(directories[0] / new_name, flags) as descriptor:
            assert os.fstat(descriptor).st_size == 4


@pytest.mark.xfail(strict=False, raises=OSError,
                   reason="The repetition of a call cannot be recognized for the thread id 0")
def test_hidden_link_of_a_name_that_is_being_replaced_gives_no_estale(directories):
    def link_latest(directory):
        with contextlib.suppress(FileNotFoundError):  # As on a local disk.
            os.link(directory / "latest", directory / "snapshot")
            os.unlink(directory / "snapshot")

    def replace_latest(directory):
        path = directory / f"next{directories.index(directory)}"
        path.touch()
        path.rename(directory / "latest")

    replace_latest(directories[0])
    steps = zip([link_latest, replace_latest, replace_latest], directories)
    run_in_parallel(lambda step: [step[0](step[1]) for _ in range(1000)], list(steps))


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="a hidden read updates no writable mapping; a poll can come first")
@pytest.mark.parametrize("shared_mounts", ["direct_reads"], indirect=True)
def test_mapping_shows_the_unsynced_write_that_a_read_has_returned(paths, write_unclosed):
    paths[0].write_bytes(b"old")
    with map_file(paths[0]) as mapping, open_descriptor(paths[0], os.O_RDONLY) as reader:
        mapping.read()
        write_unclosed(paths[1], b"new", "r+b")
        assert (os.pread(reader, 3, 0), mapping[:]) == (b"new", b"new")
