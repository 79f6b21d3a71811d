"""Cached and mapped pages after a refused write, a pause or a crash."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import resource
import select
import threading
import time

import pytest

from support.client import Client, write_file
from support.expected_failures import require_success
from support.posix import (CACHE_MODES, CACHED_MODE, KERNEL_VERSION, KIB, MIB, expect_errno,
                           map_file, open_descriptor, transfer_asynchronously)
from support.system import PRELOAD_PREFIX, pause_process, wait_until

pytest_plugins = ["fault_fixtures"]


def test_refused_write_leaves_no_cached_bytes(start_store):
    local, remote = start_store(3, "--disk", "0", environment=CACHED_MODE).mounts[:2]
    data = b"y" * (12 * MIB)

    def has_space():
        with contextlib.suppress(OSError):
            return (local / "probe").write_bytes(data * 3)

    with open_descriptor(local / "file", os.O_RDWR | os.O_CREAT) as descriptor:
        os.ftruncate(descriptor, len(data))
        os.pread(descriptor, len(data), 0)
        for index in range(20):
            with expect_errno(errno.ENOSPC), open(local / f"filler{index}", "wb", 0) as filler:
                while True:
                    filler.write(data)
        with expect_errno(errno.ENOSPC):
            for offset in range(0, len(data), MIB):
                os.pwrite(descriptor, data[:MIB], offset)
        for path in local.glob("filler*"):
            path.unlink()
        assert (local / "file").read_bytes() == (remote / "file").read_bytes()
        wait_until(has_space)
        with mmap.mmap(descriptor, 0) as mapping:
            mapping[:] = data
            mapping.flush()
    assert (remote / "file").read_bytes() == data


def test_last_node_reads_the_last_write_of_the_crashed_node(start_store):
    store = start_store(2, environment=CACHED_MODE)
    with Client(store.mounts[1]) as writer:
        descriptor = writer.call(os.open, "file", os.O_RDWR | os.O_CREAT)
        writer.call(os.pwrite, descriptor, b"old", 8 * MIB)
        with open_descriptor(store.mounts[0] / "file", os.O_RDWR) as reader:
            assert os.pread(reader, 3, 8 * MIB) == b"old"
            writer.call(os.pwrite, descriptor, b"new", 8 * MIB)
            store.kill_node(1)
            assert os.pread(reader, 3, 8 * MIB) == b"new"


def test_open_sees_a_close_that_follows_a_pause_of_the_other_node(start_store):
    store = start_store(2, environment=CACHED_MODE)
    with Client(store.mounts[1]) as writer:
        with open_descriptor(store.mounts[0] / "file", os.O_RDWR | os.O_CREAT) as reader:
            descriptor = writer.call(os.open, "file", os.O_RDWR)
            writer.call(os.pwrite, descriptor, b"old", 0)
            store.pause_node(1)
            time.sleep(3)  # The lease expires.
            assert os.pread(reader, 3, 0) == b"old"
            store.resume_node(1)
            store.wait_until_protected(2)
            writer.call(os.pwrite, descriptor, b"new", 0)
            writer.call(os.close, descriptor)
            assert (store.mounts[0] / "file").read_bytes() == b"new"


mappings = []


def lock_and_store(lock_name):
    os.setsid()
    descriptor = os.open(lock_name, os.O_RDWR | os.O_CREAT)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    mappings.append(map_file("file"))
    mappings[0][0] = ord("X")
    return descriptor


def read_mapping():
    if not mappings:
        mappings.append(map_file("file"))
    return mappings[0][:]


def sync_mapping():
    mappings[0].flush()


@pytest.mark.parametrize("lock_name", ["file", "unlocked", "closed"])
def test_fenced_writeback_fails_its_writer_and_the_stage_out_only(start_store, tmp_path, lock_name):
    store = start_store(3)
    (store.mounts[0] / "file").write_bytes(b"closed")
    with Client(store.mounts[1]) as holder:
        descriptor = holder.call(lock_and_store, lock_name)
        store.pause_node(1)
        with open_descriptor(store.mounts[0] / lock_name, os.O_RDONLY) as waiter:
            fcntl.flock(waiter, fcntl.LOCK_EX)
        store.resume_node(1)
        if lock_name == "file":
            (store.mounts[0] / "file").chmod(0o600)
            holder.call(os.stat, "file")
        with expect_errno(errno.EIO):
            if lock_name == "closed":
                holder.call(os.close, descriptor)
                time.sleep(2)  # The RELEASE follows `close`, and ends the fence.
            else:
                holder.call(fcntl.flock, descriptor, fcntl.LOCK_UN)
            assert lock_name != "file"
            holder.call(sync_mapping)
    assert [(mount / "file").read_bytes() for mount in store.mounts] == [b"closed"] * 3
    write_file(store.mounts[0] / "file", b"!", "ab")  # It supersedes the evicted writer.
    result = store.run_cli("stage-out", "/file", tmp_path / "archive", "--allow-unclosed=*",
                           expected_code=1)
    assert "a writeback of mapped pages" in result.stderr


@pytest.mark.sanitizer
@pytest.mark.parametrize("mode", CACHE_MODES)
def test_mapping_sees_a_close_during_its_nodes_eviction(start_store, mode):
    store = start_store(3, environment=CACHE_MODES[mode])
    (store.mounts[0] / "file").write_bytes(b"old")
    with Client(store.mounts[1]) as reader:
        assert reader.call(read_mapping) == b"old"
        store.pause_node(1)
        write_file(store.mounts[0] / "file", b"new", "r+b")
        store.resume_node(1)
        wait_until(lambda: reader.call(read_mapping) == b"new", 60)


def count_resident_pages(offset=0):
    address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mappings[0], offset)))
    residency = ctypes.c_ubyte()
    assert ctypes.CDLL(None).mincore(address, ctypes.c_size_t(1), ctypes.byref(residency)) == 0
    return residency.value & 1


def test_mapping_of_an_isolated_node_waits_for_the_rejoin(start_cluster):
    cluster = start_cluster(node_count=3)
    path = cluster.nodes[0].mount / "file"
    path.write_bytes(b"old")
    with Client(cluster.nodes[2].mount) as reader:
        assert reader.call(read_mapping) == b"old"
        cluster.disconnected_ranks.add(2)
        cluster.network.isolate_nodes([2])
        try:
            write_file(path, b"new", "r+b")
            wait_until(lambda: reader.call(count_resident_pages) == 0)
            reader.start_call(read_mapping)
        finally:
            cluster.network.heal_partitions()
        assert reader.finish_call() == b"new"


def store_first_byte():
    mappings[0][0] = ord("X")


def test_dirty_page_outlasts_a_partition_beyond_the_io_timeout(start_cluster):
    cluster = start_cluster(node_count=3, daemon_options=("--io-timeout", "5s"))
    path = cluster.nodes[0].mount / "file"
    path.write_bytes(b"old")
    with Client(cluster.nodes[2].mount) as writer:
        writer.call(read_mapping)
        cluster.disconnected_ranks.add(2)
        writer.call(store_first_byte)
        cluster.network.isolate_nodes([2])
        time.sleep(9)
        cluster.network.heal_partitions()
        cluster.wait_until_protected()
        writer.call(sync_mapping)
    assert path.read_bytes() == b"Xld"


def store_byte(offset):
    mappings[0][offset] = ord("X")


@pytest.mark.parametrize("is_dirty", [
    pytest.param(False, id="clean"),
    pytest.param(True, id="dirty", marks=pytest.mark.xfail(
        KERNEL_VERSION >= (6, 16), strict=True, raises=AssertionError,
        reason="the invalidation waits for a writeback")),
])
def test_dirty_mapping_of_an_isolated_node_shows_no_old_bytes(start_cluster, is_dirty):
    """The first page is dirty, and `is_dirty` applies to the second."""
    with require_success():
        cluster = start_cluster(node_count=3)
    path = cluster.nodes[0].mount / "file"
    path.write_bytes(b"o" * 2 * mmap.PAGESIZE)
    with Client(cluster.nodes[2].mount) as writer, require_success():
        writer.call(read_mapping)
        assert writer.call(count_resident_pages, mmap.PAGESIZE) == 1
        cluster.disconnected_ranks.add(2)
        writer.call(store_first_byte)
        if is_dirty:
            writer.call(store_byte, -1)
        cluster.network.isolate_nodes([2])
        try:
            with open_descriptor(path, os.O_WRONLY) as descriptor:
                os.pwrite(descriptor, b"new", mmap.PAGESIZE)
            if not is_dirty or KERNEL_VERSION < (6, 16):
                wait_until(lambda: writer.call(count_resident_pages, mmap.PAGESIZE) == 0, 20)
            page_count = writer.call(count_resident_pages, mmap.PAGESIZE)
        finally:
            cluster.network.heal_partitions()
    assert page_count == 0


@pytest.mark.skipif(KERNEL_VERSION >= (6, 16), reason="an invalidation waits for the writeback")
def test_node_without_a_lease_drops_and_keeps_its_dirty_pages(start_store):
    """The guests have no network bridge, so the other nodes are paused instead of cut off."""
    store = start_store(3)
    (store.mounts[0] / "file").write_bytes(b"o" * 3 * mmap.PAGESIZE)
    with Client(store.mounts[2]) as writer:
        writer.call(read_mapping)
        pids = [store.get_node(rank)["pid"] for rank in (0, 1)]
        for offset in (0, -1):
            writer.call(store_byte, offset)
        with pause_process(*pids):
            wait_until(lambda: writer.call(count_resident_pages, 2 * mmap.PAGESIZE) == 0, 20)
        writer.call(sync_mapping)
    assert (store.mounts[0] / "file").read_bytes() == b"X" + b"o" * (3 * mmap.PAGESIZE - 2) + b"X"


def revalidate_in_background():
    def repeat_stat():
        while True:
            os.stat("file")

    threading.Thread(target=repeat_stat, daemon=True).start()


def test_busy_mapping_of_an_isolated_node_shows_no_old_bytes(start_cluster):
    with require_success():
        cluster = start_cluster(node_count=3)
    path = cluster.nodes[0].mount / "file"
    path.write_bytes(b"o" * 4 * MIB)
    with Client(cluster.nodes[2].mount) as reader, require_success():
        reader.call(read_mapping)
        reader.call(revalidate_in_background)
        cluster.disconnected_ranks.add(2)
        timer = threading.Timer(0.5, cluster.network.isolate_nodes, [[2]])
        try:
            with open_descriptor(path, os.O_WRONLY) as descriptor:
                timer.start()
                while timer.is_alive():
                    os.pwrite(descriptor, b"x", 0)
                os.pwrite(descriptor, b"new", MIB)
            time.sleep(1)  # Exceeds the 250 ms for which a clean writable mapping stays cached.
            page_count = reader.call(count_resident_pages, MIB)
        finally:
            cluster.network.heal_partitions()
    assert page_count == 0


def store_and_keep_descriptor():
    descriptor = os.open("file", os.O_RDWR)
    mappings.append(mmap.mmap(descriptor, 0))
    store_first_byte()
    return descriptor


@pytest.mark.parametrize("call", ["msync", "close"])
def test_call_on_an_isolated_node_starts_the_timeout_of_its_writeback(start_cluster, call):
    """Without a waiting call, the writeback of the dropped page would start after 35 s."""
    cluster = start_cluster(node_count=3, daemon_options=("--io-timeout", "1s"))
    (cluster.nodes[0].mount / "file").write_bytes(b"old")
    with Client(cluster.nodes[2].mount) as writer:
        descriptor = writer.call(store_and_keep_descriptor)
        cluster.disconnected_ranks.add(2)
        cluster.network.isolate_nodes([2])
        start_time = time.monotonic()
        try:
            time.sleep(3)  # The lease expires.
            with expect_errno(errno.EIO):
                writer.call(*([sync_mapping] if call == "msync" else [os.close, descriptor]))
            duration = time.monotonic() - start_time
        finally:
            cluster.network.heal_partitions()
    assert duration < 35


def wait_for_sync_of_child(timeout):
    """Returns whether the `msync` of a forked child has returned within `timeout` seconds."""
    reader, writer = os.pipe()
    if os.fork() == 0:
        with contextlib.suppress(OSError):
            sync_mapping()
        os.write(writer, b"x")
        os._exit(0)
    return bool(select.select([reader], [], [], timeout)[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no request names the child")
def test_msync_of_an_inherited_mapping_starts_the_timeout_of_its_writeback(start_cluster):
    with require_success():
        cluster = start_cluster(node_count=3, daemon_options=("--io-timeout", "1s"))
    (cluster.nodes[0].mount / "file").write_bytes(b"old")
    with Client(cluster.nodes[2].mount) as writer, require_success():
        writer.call(store_and_keep_descriptor)
        cluster.disconnected_ranks.add(2)
        cluster.network.isolate_nodes([2])
        try:
            time.sleep(3)  # The lease expires.
            has_returned = writer.call(wait_for_sync_of_child, 8)
        finally:
            cluster.network.heal_partitions()
        writer.call(os.wait)
    assert has_returned


def test_mapping_sees_a_close_during_a_pause_of_one_of_two_nodes(start_store):
    store = start_store(2)
    (store.mounts[0] / "file").write_bytes(b"old")
    with Client(store.mounts[1]) as reader:
        assert reader.call(read_mapping) == b"old"
        with open_descriptor(store.mounts[0] / "file", os.O_WRONLY) as writer:
            os.write(writer, b"new")
            os.fsync(writer)
            store.pause_node(1)
        store.resume_node(1)
        wait_until(lambda: reader.call(read_mapping) == b"new", 60)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a paused daemon drops no page")
def test_mapping_of_a_paused_node_shows_no_old_bytes(start_store):
    store = start_store(3)
    (store.mounts[0] / "file").write_bytes(b"old")
    with Client(store.mounts[1]) as reader:
        reader.call(read_mapping)
        store.pause_node(1)
        write_file(store.mounts[0] / "file", b"new", "r+b")
        page_count = reader.call(count_resident_pages)
        store.resume_node(1)
    assert page_count == 0


def test_open_file_outlasts_an_unlink_during_a_pause(start_store):
    store = start_store(3)
    (store.mounts[0] / "file").write_bytes(b"data")
    with Client(store.mounts[1]) as reader:
        descriptor = reader.call(os.open, "file", os.O_RDONLY)
        store.pause_node(1)
        store.wait_until_protected(2)
        (store.mounts[0] / "file").unlink()
        store.resume_node(1)
        contents = None
        with contextlib.suppress(OSError):
            contents = reader.call(os.pread, descriptor, 4, 0)
    assert contents == b"data"


def test_node_opens_more_files_than_its_daemon_has_descriptors(start_store):
    store = start_store(2)
    resource.prlimit(store.get_node(0)["pid"], resource.RLIMIT_NOFILE, (350, 350))
    with contextlib.ExitStack() as stack:
        for index in range(400):
            for flags in (os.O_WRONLY | os.O_CREAT, os.O_RDONLY):
                stack.enter_context(open_descriptor(store.mounts[0] / str(index), flags))
        assert len(os.listdir(store.mounts[0])) == 400


@pytest.mark.parametrize("mode", CACHE_MODES)
def test_refused_write_truncates_nothing(start_store, mode):
    store = start_store(2, "--disk", "0", environment=CACHE_MODES[mode])
    local_path, remote_path = (mount / "file" for mount in store.mounts)
    with open_descriptor(local_path, os.O_RDWR | os.O_CREAT | os.O_DIRECT) as writer:
        with open_descriptor(remote_path, os.O_WRONLY) as remote, mmap.mmap(-1, MIB) as buffer:
            os.pwrite(remote, b"remote", 8192 * MIB)
            offset = 0
            while (length := transfer_asynchronously(writer, buffer, offset, is_write=True)) > 0:
                offset += length
            assert length == -errno.ENOSPC
    with open_descriptor(remote_path, os.O_RDONLY) as reader:
        assert os.pread(reader, 10, 8192 * MIB) == b"remote"


def lock_and_cache_first_block():
    os.setsid()
    fcntl.flock(os.open("lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    descriptor = os.open("file", os.O_RDONLY)
    for _ in range(4):
        os.pread(descriptor, 16 * KIB, 0)
    return descriptor


def count_read_bytes(descriptor):
    return len(os.pread(descriptor, 8 * MIB, 0))


def test_preloaded_read_that_is_fenced_after_its_cached_part_is_not_short(start_store):
    store = start_store(3)
    (store.mounts[0] / "file").write_bytes(b"x" * 8 * MIB)
    with Client(store.mounts[2], PRELOAD_PREFIX) as reader:
        descriptor = reader.call(lock_and_cache_first_block)
        pid = store.get_node(2)["pid"]
        with pause_process(pid):
            reader.start_call(count_read_bytes, descriptor)
            with open(store.mounts[0] / "lock") as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX)
        with expect_errno(errno.EIO):
            reader.finish_call()
