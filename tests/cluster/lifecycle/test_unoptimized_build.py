"""A short run for the unoptimized build, in which inlining cannot hide a clash of definitions."""

import pytest

from support.client import Client, read_file, write_file
from support.system import PRELOAD_PREFIX

pytestmark = pytest.mark.unoptimized


def test_other_nodes_survive_the_death_of_one(start_store):
    store = start_store(4)
    pids = [node["pid"] for node in store.get_status()["nodes"]]
    (store.mounts[3] / "before").write_bytes(b"first")
    store.kill_node(3)
    with Client(store.mounts[1], PRELOAD_PREFIX) as client:
        client.call(write_file, "after", b"second")
        assert client.call(read_file, "before") == b"first"
    store.wait_until_protected(3)
    for mount in store.mounts[:3]:
        assert (mount / "after").read_bytes() == b"second"
    assert [node["pid"] for node in store.get_status()["nodes"]][:3] == pids[:3]
