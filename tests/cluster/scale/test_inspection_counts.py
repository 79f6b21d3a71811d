"""The daemon inspects only writes at the kernel's size of a file that may have another size."""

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


def test_sequential_writes_into_a_presized_file_are_not_inspected(start_store, tmp_path):
    store = start_store()
    local, remote = (mount / "file" for mount in store.mounts[:2])
    with open_descriptor(local, os.O_WRONLY | os.O_CREAT) as writer:
        os.truncate(remote, MIB)
        with record_inspections(store.get_node(0)["pid"], tmp_path / "calls") as calls:
            for _ in range(500):
                os.write(writer, bytes(1000))
    assert len(calls) < 250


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
        log = open_file(local / "log", os.O_WRONLY | os.O_APPEND)
        slabs = [open_file(mount / "slabs", os.O_WRONLY) for mount in (local, remote)]
        daemon_id = store.get_node(0)["pid"]
        with record_inspections(daemon_id, tmp_path / "plain") as calls:
            for index, length in enumerate([1, 100, 5000, 2 * MIB] * 3):
                os.write(new, bytes(length))
                os.pwrite(new, b"header", 0)
                os.pread(new, length, 0)
                os.pwrite(old, b"update", index * 1000)
                os.pread(reader, length, 0)
                os.writev(log, [bytes(length), b"\n"])
                for rank in (1, 0):
                    os.pwrite(slabs[rank], bytes(1000), (2 * index + rank + 1) * 1000)
        assert calls == []

        remote_log = open_file(remote / "log", os.O_WRONLY | os.O_APPEND)
        with record_inspections(daemon_id, tmp_path / "ambiguous") as calls:
            os.write(remote_log, b"remote")
            os.write(log, b"local")
            os.pwrite(slabs[0], b"beyond the kernel's size", 26000)
            os.pwrite(slabs[0], b"at the kernel's size", 26000 + len(b"beyond the kernel's size"))
        assert calls and all(f'"/proc/{os.getpid()}/syscall"' in call for call in calls)
