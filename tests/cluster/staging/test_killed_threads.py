"""The end of a process whose main thread has exited before the thread that writes."""

import signal
import sys

import pytest

from support.posix import KERNEL_VERSION

# The mapping has no descriptor. argv[1] is the signal that the writer then sends to its process.
MAPPER = """
import ctypes, os, sys, threading, time

def store_and_signal():
    while ") Z " not in open("/proc/self/stat").read():
        time.sleep(0.01)
    ctypes.memmove(address, b"xx", 2)
    os.kill(os.getpid(), int(sys.argv[1]))
    os._exit(0)

libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
with open(os.environ["MAYFLY_ROOT"] + "/half", "w+b") as file:
    file.truncate(4)
    address = libc.mmap(None, 4, 3, 1, file.fileno(), None)
threading.Thread(target=store_and_signal).start()
SYS_EXIT = 60
libc.syscall(SYS_EXIT, 0)
"""


@pytest.mark.skipif(KERNEL_VERSION < (6, 15), reason="a pidfd lacks the exit status")
@pytest.mark.parametrize("number, expected_code", [(0, 0), (signal.SIGKILL.value, 123)])
def test_mapper_without_its_main_thread_is_partial_if_killed(store, tmp_path, number,
                                                             expected_code):
    store.run_job(2, "--stage-out", "/", tmp_path / "archive", "--", "sh", "-c", '"$@"; true', "sh",
                  sys.executable, "-c", MAPPER, number, expected_code=expected_code)
    pattern = ".mayfly-partial/*/half" if number else "half"
    assert [path.read_bytes() for path in (tmp_path / "archive").glob(pattern)] == [b"xx\0\0"]
