"""The death of a daemon that holds descriptors of its own mount, to refresh a mapping."""

import os
import re
from pathlib import Path

from support.posix import map_file
from support.system import wait_until


def list_thread_descriptors(pid):
    """Threads can have descriptor tables of their own."""
    targets = set()
    for link in Path(f"/proc/{pid}/task").glob("*/fd/*"):
        try:
            targets.add(os.readlink(link))
        except FileNotFoundError:
            pass
    return targets


def test_killed_daemon_exits_despite_its_descriptors_of_the_mount(start_store):
    store = start_store(3)
    writer_path, mapped_path = (mount / "file" for mount in store.mounts[:2])
    writer_path.write_bytes(b"old")
    pid = store.get_node(1)["pid"]
    with map_file(mapped_path) as mapping:
        assert mapping[:] == b"old"
        writer_path.write_bytes(b"new")
        mapped_path.stat()
        assert mapping[:] == b"new"
        assert any(re.search(r"\.{256}/\d+$", target) for target in list_thread_descriptors(pid))
        store.kill_node(1)
        wait_until(lambda: not Path(f"/proc/{pid}").exists())
    assert writer_path.read_bytes() == b"new"
