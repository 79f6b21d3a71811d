"""The mount of a dead daemon, before its watchdog has noticed the death."""

import errno
import os
from pathlib import Path

from support.client import Client
from support.posix import expect_errno
from support.system import find_processes, pause_process, wait_until


def read_parent_pid(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


def test_call_after_the_death_gives_enotconn(start_store):
    store = start_store()
    node = store.get_node(0)
    watchdog_pid, = [pid for pid, name in find_processes(store.directory).items()
                     if name == "mount-watchdog" and read_parent_pid(pid) == node["supervisor_pid"]]
    with Client(store.mounts[0]) as client:
        wait_channel = Path(f"/proc/{client.call(os.getpid)}/wchan")
        with pause_process(watchdog_pid):
            store.kill_node(0)
            wait_until(lambda: not Path(f"/proc/{node['pid']}").exists())
            client.start_call(os.stat, "file")
            wait_until(lambda: wait_channel.read_text().startswith(("request_wait", "fuse")))
        with expect_errno(errno.ENOTCONN):
            client.finish_call()
