"""Shared and private mappings of one file on several nodes."""

import contextlib
import errno
import fcntl
import itertools
import mmap
import os
import random
import subprocess
import sys

import pytest

from support.posix import (KIB, MIB, expect_errno, map_file, open_descriptor, repeat_in_background,
                           run_in_parallel)
from support.system import PRELOAD_PREFIX

pytest_plugins = ["posix_fixtures"]


def test_new_mapping_sees_the_latest_close(paths):
    paths[0].write_bytes(b"a" * 10000)
    with map_file(paths[1], mmap.ACCESS_READ) as old_mapping:
        assert old_mapping[:] == b"a" * 10000
        with open_descriptor(paths[0], os.O_WRONLY) as writer:
            os.write(writer, b"b" * 10000)
        with map_file(paths[1], mmap.ACCESS_READ) as new_mapping:
            assert new_mapping[:] == b"b" * 10000


@pytest.mark.parametrize("access", [mmap.ACCESS_READ, mmap.ACCESS_WRITE], ids=["read", "write"])
def test_open_stat_and_lock_refresh_an_existing_mapping(paths, access):
    paths[0].write_bytes(bytes(10000))
    with map_file(paths[1], access) as mapping, open_descriptor(paths[1], os.O_RDONLY) as reader:
        refresh_calls = [
            paths[1].stat,
            lambda: os.close(os.open(paths[1], os.O_RDONLY)),
            lambda: os.close(os.open(paths[1], os.O_WRONLY)),
            lambda: os.fstat(reader),
            lambda: fcntl.flock(reader, fcntl.LOCK_SH),
        ]
        assert mapping[0] == 0
        for value, refresh in enumerate(refresh_calls, start=1):
            with open_descriptor(paths[0], os.O_WRONLY) as writer:
                os.write(writer, bytes([value]))
                refresh()  # The close would refresh the mapping itself.
                assert mapping[0] == value


def test_private_mapping_leaves_the_file_unchanged(paths):
    paths[0].write_bytes(b"original")
    with map_file(paths[1], mmap.ACCESS_COPY) as mapping:
        mapping[:4] = b"marg"
        assert mapping[:] == b"marginal"
    assert paths[1].read_bytes() == b"original"


@pytest.mark.sanitizer
def test_msync_publishes_stores_that_restore_earlier_bytes(paths):
    paths[0].write_bytes(b"old" * 2000)
    with map_file(paths[0]) as mapping:
        for contents in [b"new" * 2000, b"old" * 2000, bytes(6000)]:
            mapping[:] = contents
            mapping.flush()
            assert paths[1].read_bytes() == contents


@pytest.mark.parametrize("slab_size", [1001, 8 * MIB + 1001], ids=["one_page", "beyond_copies"])
@pytest.mark.parametrize("make_contents", [bytes, random.Random(1).randbytes],
                         ids=["zeros", "random"])
def test_nodes_fill_adjacent_unaligned_slabs(paths, make_contents, slab_size):
    expected = random.Random(2).randbytes(slab_size * len(paths))
    paths[0].write_bytes(make_contents(len(expected)))
    with contextlib.ExitStack() as stack:
        mappings = [stack.enter_context(map_file(path)) for path in paths]
        for index, mapping in enumerate(mappings):
            slab = slice(index * slab_size, (index + 1) * slab_size)
            mapping[slab] = expected[slab]
    assert paths[0].read_bytes() == expected


@pytest.mark.sanitizer
def test_nodes_store_interleaved_bytes_and_synchronize_concurrently(paths):
    size = 12 * KIB
    paths[0].write_bytes(bytes(size))

    def store_bytes(index):
        with open_descriptor(paths[index], os.O_RDWR) as descriptor:
            with mmap.mmap(descriptor, 0) as mapping:
                mapping[index::len(paths)] = expected[index::len(paths)]
                os.fsync(descriptor)

    for seed in range(10):
        expected = random.Random(seed).randbytes(size)
        run_in_parallel(store_bytes, range(len(paths)))
        assert paths[0].read_bytes() == expected


def test_writeback_keeps_another_nodes_write(paths):
    paths[0].write_bytes(b"......")
    with map_file(paths[0]) as mapping:
        mapping[0], mapping[5] = b"[]"
        with open_descriptor(paths[1], os.O_WRONLY) as writer:
            os.pwrite(writer, b"ok", 2)
            mapping.flush()
    assert paths[2].read_bytes() == b"[.ok.]"


@pytest.mark.sanitizer
def test_writeback_keeps_simultaneous_writes_between_its_bytes(paths):
    size = 2 * KIB
    paths[0].write_bytes(bytes(size))
    values = itertools.cycle([b"a", b"b"])

    def store_even_bytes():
        mapping[::2] = next(values) * (size // 2)
        os.fsync(mapped)

    with open_descriptor(paths[0], os.O_RDWR) as mapped, mmap.mmap(mapped, 0) as mapping:
        with open_descriptor(paths[1], os.O_WRONLY) as writer:
            with repeat_in_background(store_even_bytes):
                for offset in range(1, size, 2):
                    os.pwrite(writer, b"w", offset)
    assert paths[2].read_bytes() in (b"aw" * (size // 2), b"bw" * (size // 2))


def test_stores_and_writes_on_one_node_are_coherent(paths):
    generator = random.Random(3)
    expected = bytearray(generator.randbytes(4 * MIB + 100))
    paths[0].write_bytes(expected)
    with open_descriptor(paths[0], os.O_RDWR) as descriptor, map_file(paths[0]) as mapping:
        for _ in range(2000):
            size = generator.randrange(1, 12 * KIB)
            offset = generator.randrange(len(expected) - size + 1)
            span = slice(offset, offset + size)
            if generator.random() < 0.3:
                assert mapping[span] == os.pread(descriptor, size, offset) == expected[span]
            expected[span] = bytes([generator.randrange(3)]) * size
            if generator.random() < 0.5:
                mapping[span] = expected[span]
            else:
                os.pwrite(descriptor, expected[span], offset)
    assert paths[1].read_bytes() == expected


@pytest.mark.sanitizer
def test_mapping_larger_than_the_page_records(paths):
    offsets = range(0, 4096 * MIB, MIB)
    paths[0].touch()
    os.truncate(paths[0], offsets.stop)
    with map_file(paths[0]) as mapping:
        mapping.madvise(mmap.MADV_RANDOM)
        for index, value in enumerate(b"ab"):
            for offset in offsets:
                mapping[offset + index] = value
    with open_descriptor(paths[1], os.O_RDONLY) as reader:
        assert {os.pread(reader, 3, offset) for offset in offsets} == {b"ab\0"}


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDONLY | os.O_APPEND], ids=["plain", "append"])
def test_read_into_a_mapping_survives_concurrent_opens(directories, paths, flags):
    expected = random.Random(4).randbytes(8 * MIB)
    (directories[1] / "source").write_bytes(expected)
    paths[0].touch()
    os.truncate(paths[0], len(expected))
    with map_file(paths[0]) as mapping, open_descriptor(directories[0] / "source", flags) as source:
        with repeat_in_background(lambda: paths[0].open("rb").close()):
            assert os.readv(source, [mapping]) == len(expected)
    assert paths[1].read_bytes() == expected


def check_read_into_mapping(source_path, flags, target_paths, disturb_target):
    """Makes one `read`, during which `disturb_target(mapped_size)` runs in a loop."""
    expected = random.Random(5).randbytes(8 * MIB)
    source_path.write_bytes(expected)
    with contextlib.ExitStack() as stack:
        target = stack.enter_context(open_descriptor(target_paths[0], os.O_RDWR | os.O_CREAT))
        os.ftruncate(target, len(expected) + mmap.PAGESIZE)
        mapping = stack.enter_context(mmap.mmap(target, len(expected)))
        # The preload library leaves this path to the kernel.
        source = stack.enter_context(open_descriptor(f"/proc/self/root{source_path}", flags))
        with repeat_in_background(lambda: disturb_target(len(expected))):
            assert os.readv(source, [mapping]) == len(expected)
    assert target_paths[1].read_bytes().startswith(expected)


@pytest.mark.parametrize("shared_mounts", ["page_cache"], indirect=True)
@pytest.mark.parametrize("flags", [os.O_DIRECT, os.O_RDWR | os.O_APPEND], ids=["direct", "append"])
def test_pinned_pages_survive_other_use_on_their_node(directories, paths, flags):
    """The source is on another mount, so the mapping's daemon does not see the transfer."""
    def use_target(mapped_size):
        with open_descriptor(paths[0], os.O_RDWR) as descriptor:
            os.pread(descriptor, mapped_size, 0)
            os.fsync(descriptor)
            fcntl.lockf(descriptor, fcntl.LOCK_SH)
            os.pwrite(descriptor, b"x", paths[0].stat().st_size)

    check_read_into_mapping(directories[1] / "source", flags, paths, use_target)


@pytest.mark.sanitizer
@pytest.mark.parametrize("shared_mounts", ["page_cache"], indirect=True)
def test_direct_read_into_a_mapping_survives_another_nodes_writes(directories, paths):
    def change_target(offset):
        with open_descriptor(paths[1], os.O_WRONLY) as writer:
            os.pwrite(writer, b"x", offset)
        paths[0].open("rb").close()

    check_read_into_mapping(directories[0] / "source", os.O_DIRECT, paths, change_target)


@pytest.mark.sanitizer
@pytest.mark.skipif("MAYFLY_MOUNTS" in os.environ, reason="the preload library pins no pages")
@pytest.mark.skipif(os.geteuid() != 0, reason="Yama may hide the buffer's address from the daemon")
def test_append_descriptor_reads_into_a_mapping(directories, paths):
    (directories[0] / "source").write_bytes(b"source")
    paths[0].write_bytes(b"target")
    with open_descriptor(directories[0] / "source", os.O_RDWR | os.O_APPEND) as source:
        with map_file(paths[0]) as mapping:
            assert os.readv(source, [mapping]) == len(b"source")
            assert mapping[:] == b"source"
    assert paths[1].read_bytes() == b"source"


@pytest.mark.parametrize("shared_mounts", ["page_cache"], indirect=True)
def test_preloaded_append_descriptor_can_be_mapped_and_keeps_its_lock(paths):
    script = """if True:
        import fcntl, mmap, sys
        with open(sys.argv[1], "a+b", buffering=0) as file:
            file.write(b"old ")
            mapping = mmap.mmap(file.fileno(), 0)
            fcntl.lockf(file, fcntl.LOCK_EX)
            second_mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
            mapping[:3] = b"new"
            file.write(b"tail")
            print(second_mapping[:].decode(), flush=True)
            sys.stdin.read()
    """
    with subprocess.Popen([*PRELOAD_PREFIX, sys.executable, "-c", script, paths[0]],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"new \n"
        with open_descriptor(paths[1], os.O_RDWR) as descriptor, expect_errno(errno.EAGAIN):
            fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    assert paths[1].read_bytes() == b"new tail"
