"""Plain reads and writes make the daemon inspect no process."""

import contextlib
import os
import signal
import subprocess

import pytest

from support.posix import CACHE_MODES, MIB, open_descriptor
from support.system import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="attaching to the daemon needs root")


@contextlib.contextmanager
def record_inspections(process_id, log_path):
    """Yields a list, which afterwards has the calls of `process_id` that inspect this process."""
    def is_attached():
        tasks = f"/proc/{process_id}/task"
        statuses = [open(f"{tasks}/{thread}/status").read() for thread in os.listdir(tasks)]
        return all(f"TracerPid:\t{tracer.pid}\n" in status for status in statuses)

    calls = []
    with subprocess.Popen(["strace", "-f", "-qq", "-e", "trace=%file,process_vm_readv",
                           "-o", log_path, "-p", str(process_id)]) as tracer:
        try:
            wait_until(is_attached)
            yield calls
        finally:
            tracer.send_signal(signal.SIGINT)
    # The daemon finds the process of a writing thread once in 2 s, however often it writes.
    calls += [line for line in log_path.read_text().splitlines()
              if (f"/proc/{os.getpid()}/" in line or "process_vm_readv(" in line)
              and '/status"' not in line and '/statm"' not in line]


@pytest.mark.parametrize("mode", CACHE_MODES)
def test_plain_reads_and_writes_are_not_inspected(start_store, tmp_path, mode):
    store = start_store(environment=CACHE_MODES[mode])
    local, remote = store.mounts[:2]
    for name in ("old", "log"):
        (remote / name).write_bytes(bytes(MIB))
    with contextlib.ExitStack() as stack:
        def open_file(path, flags):
            return stack.enter_context(open_descriptor(path, flags | os.O_CREAT))

        reader = open_file(local / "old", os.O_RDONLY)
        new, old = open_file(local / "new", os.O_RDWR), open_file(local / "old", os.O_WRONLY)
        logs = [open_file(mount / "log", os.O_WRONLY | os.O_APPEND) for mount in (local, remote)]
        slabs = [open_file(mount / "slabs", os.O_WRONLY) for mount in (local, remote)]
        daemon_id = store.get_node(0)["pid"]
        with record_inspections(daemon_id, tmp_path / "plain") as calls:
            for index, length in enumerate([1, 100, 5000, 2 * MIB] * 3):
                os.write(new, bytes(length))
                os.pwrite(new, b"header", 0)
                os.pread(new, length, 0)
                os.pwrite(old, b"update", index * 1000)
                os.pread(reader, length, 0)
                for rank in (1, 0):
                    os.writev(logs[rank], [bytes(length), b"\n"])
                    os.pwrite(slabs[rank], bytes(1000), (2 * index + rank) * 1000)
        assert calls == []

        with record_inspections(daemon_id, tmp_path / "ambiguous") as calls:
            os.pwritev(slabs[1], [b"remote"], 0, os.RWF_APPEND)
            os.pwritev(slabs[0], [b"local"], 0, os.RWF_APPEND)
        assert calls
