"""What unmodified programs cost the primaries."""

import os
import subprocess
from contextlib import ExitStack

import pytest

from support.expected_failures import require_success


def count_served_requests(store):
    return sum(node["requests_served"] for node in store.get_status()["nodes"])


def count_requests(store, script):
    """Returns the output of the shell `script` on node 1, and the requests that it caused."""
    previous_count = count_served_requests(store)
    output = subprocess.check_output(["sh", "-ec", script], cwd=store.mounts[1], timeout=120)
    return output, count_served_requests(store) - previous_count


def test_hot_file_costs_no_request_for_each_process(start_store):
    store = start_store()
    (store.mounts[0] / "flat").write_bytes(b"field\n")
    output, request_count = count_requests(store, "for i in $(seq 64); do cat flat & done; wait")
    assert output == b"field\n" * 64
    assert request_count <= 16


def test_first_read_of_a_small_file_costs_little_more_than_its_lookup(start_store):
    store = start_store(8)
    names = [str(index * 7919 % 1009) for index in range(200)]
    for name in names:
        (store.mounts[0] / name).write_text(name)
    output, request_count = count_requests(store, f"cat {' '.join(names)}")
    assert output.decode() == "".join(names)
    # The node lists itself as a user of the files of its own shards, which are about an eighth.
    assert request_count <= 1.5 * len(names)


def test_find_and_rm_visit_only_the_shards_of_small_directories(start_store):
    store = start_store()
    directory_count = 20
    for index in range(directory_count):
        directory = store.mounts[0] / f"tree/{index // 5}/{index}"
        directory.mkdir(parents=True)
        for name in "abc":
            (directory / name).touch()
    output, request_count = count_requests(store, "find tree -type f")
    assert len(output.split()) == 3 * directory_count
    # Visiting all shards would cost 192 requests for each directory.
    assert request_count <= 10 * directory_count
    assert count_requests(store, "rm -rf tree")[1] <= 30 * directory_count
    assert not (store.mounts[2] / "tree").exists()


@pytest.mark.parametrize("syncs, write_request_count", [(False, 1), (True, 3)])
def test_shared_file_costs_no_request_for_each_open(start_store, syncs, write_request_count):
    store = start_store()
    offset = 64 << 20  # Writes to the first chunk would publish the size themselves.
    paths = [mount / "checkpoint" for mount in store.mounts]
    with ExitStack() as files:
        for path in paths:
            file = files.enter_context(open(path, "wb"))
        os.pwrite(file.fileno(), b"x", 0)
        assert paths[2].stat().st_size == 1
        previous_count = count_served_requests(store)
        for index in range(64):
            descriptor = os.open(paths[1], os.O_WRONLY | os.O_CREAT)
            os.pwrite(descriptor, b"x", offset + index)
            if syncs:
                os.fsync(descriptor)
            os.close(descriptor)
        assert count_served_requests(store) - previous_count <= 64 * write_request_count + 8

        # Node 2 has the file open for writing, so its lookups return an old size.
        descriptor = os.open(paths[2], os.O_WRONLY | os.O_APPEND)
        files.callback(os.close, descriptor)
        os.write(descriptor, b"x")
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == offset + 65


def test_syncs_of_a_shared_file_cost_no_request_for_each_node(start_store):
    """Every `fsync` and `close` extends a file that all nodes have open with `O_RDWR`."""
    node_count = 8
    store = start_store(node_count)
    offset = 64 << 20  # Writes to the first chunk would publish the size themselves.
    with ExitStack() as stack:
        (store.mounts[0] / "checkpoint").touch()
        files = [stack.enter_context(open(mount / "checkpoint", "r+b")) for mount in store.mounts]
        previous_count = count_served_requests(store)
        for index, file in enumerate(files):
            os.pwrite(file.fileno(), b"x", offset + index)
            os.fsync(file.fileno())
        for index, file in enumerate(files):
            os.pwrite(file.fileno(), b"x", offset + node_count + index)
            file.close()
        assert count_served_requests(store) - previous_count <= 12 * node_count


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a truncate sends a request to each shard that the size may reach")
def test_truncate_of_a_large_file_costs_no_request_for_each_shard(start_store):
    with require_success():
        store = start_store()
        with open(store.mounts[1] / "sparse", "wb") as file:
            os.pwrite(file.fileno(), b"x", 48 << 30)
        request_count = count_requests(store, ": > sparse")[1]
    assert request_count <= 48  # The store has 192 shards.
