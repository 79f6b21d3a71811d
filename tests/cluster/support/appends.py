"""Appends beside another node's changes of the size. `paths` name one file on three nodes."""

import mmap
import multiprocessing
import os
import signal
import threading
import time

from support.posix import map_file, open_descriptor, repeat_in_background
from support.system import wait_until

SIZE_CHANGES = ["write", "truncate"]


def check_appends_during_truncates(paths, min_append_count=0):
    """At least `min_append_count` appends return between two truncates."""
    record = b"a" * 999 + b"\n"
    appends = threading.Semaphore(0)

    def append_record():
        assert os.write(writer, record) == len(record)
        appends.release()

    # Only a node with a readable descriptor gets the size of each truncate.
    with open_descriptor(paths[0], os.O_RDWR | os.O_APPEND | os.O_CREAT) as writer:
        with repeat_in_background(append_record):
            for _ in range(100):
                while min_append_count > 0 and appends.acquire(blocking=False):
                    pass
                time.sleep(0.005)
                assert all(appends.acquire(timeout=30) for _ in range(min_append_count))
                os.truncate(paths[1], 0)
    assert paths[2].read_bytes().replace(record, b"") == b""


def check_interrupted_append(paths, buffer_store, change, last_byte):
    """The second request of a `writev` waits for a page fault on `buffer_store`, until another node
    has made `change`. The call must then return the count of its first request."""
    first_part = b"a" * 256

    def append_buffers():
        writer = os.open(paths[0], os.O_RDWR | os.O_APPEND)
        count = os.writev(writer, [b"a"] * len(first_part) + [mapping])
        os._exit(count - len(first_part))

    (buffer_store.mounts[1] / "buffer").write_bytes(last_byte)
    paths[0].touch()
    # `resume_node` starts a process, which would close the mapping's descriptor on the paused node.
    daemon_id = buffer_store.get_node(0)["pid"]
    appender = multiprocessing.get_context("fork").Process(target=append_buffers)
    with map_file(buffer_store.mounts[0] / "buffer", mmap.ACCESS_READ) as mapping:
        buffer_store.pause_node(0)
        try:
            appender.start()
            wait_until(lambda: paths[2].stat().st_size == len(first_part))
            with open_descriptor(paths[1], os.O_WRONLY) as remote:
                if change == "write":
                    os.pwrite(remote, b"remote", len(first_part))
                else:
                    os.ftruncate(remote, 0)
        finally:
            os.kill(daemon_id, signal.SIGCONT)
        appender.join()
    assert appender.exitcode == 0
