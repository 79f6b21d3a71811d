"""Yama, which Ubuntu enables. Without CAP_SYS_PTRACE, root is subject to it like any user."""

import ctypes
import errno
import os
from pathlib import Path

import pytest

from support.client import Client
from support.posix import open_descriptor
from support.system import BIN_DIRECTORY, PRELOAD_PREFIX

UNPRIVILEGED_PREFIX = ["setpriv", "--bounding-set", "-sys_ptrace"]
SYS_PWRITE = 18

# The constructor of this library runs before that of the preload library.
EARLY_TRACER = BIN_DIRECTORY / "libearly_tracer.so"


def set_scope(scope):
    Path("/proc/sys/kernel/yama/ptrace_scope").write_text(str(scope))


def is_call_visible(local_path, remote_path):
    """The daemon refuses this `pwrite` unless it sees the call. The library would retry it."""
    with open_descriptor(local_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) as local:
        with open_descriptor(remote_path, os.O_WRONLY) as remote:
            os.write(remote, b"remote")
            libc = ctypes.CDLL(None, use_errno=True)
            count = libc.syscall(SYS_PWRITE, local, b"R", ctypes.c_long(1), ctypes.c_long(0))
            assert count == 1 or ctypes.get_errno() == errno.EINTR
            return count == 1


def is_call_of_child_visible(*paths):
    if (child := os.fork()) == 0:
        os._exit(0 if is_call_visible(*paths) else 1)
    return os.waitpid(child, 0)[1] == 0


def test_library_names_the_daemon_unless_the_program_has_named_a_tracer(store, tmp_path):
    def check_visibility(prefix, function=is_call_visible):
        root = ["env", f"MAYFLY_ROOT={store.mounts[0]}", f"PYTHONPATH={Path(__file__).parent}"]
        with Client(tmp_path, [*UNPRIVILEGED_PREFIX, *root, *prefix]) as client:
            return client.call(function, *(mount / "file" for mount in store.mounts))

    set_scope(1)
    store.command_prefix = UNPRIVILEGED_PREFIX
    store.start(2)
    assert not check_visibility([])
    assert check_visibility(PRELOAD_PREFIX)
    assert check_visibility(PRELOAD_PREFIX, is_call_of_child_visible)
    libraries = f"{BIN_DIRECTORY.parent}/lib/libmayfly_preload.so {EARLY_TRACER}"
    assert not check_visibility(["env", f"LD_PRELOAD={libraries}"])


@pytest.mark.parametrize("scope, severity", [(1, "ok  "), (2, "WARN")])
def test_doctor_reports_the_scope(store, scope, severity):
    set_scope(scope)
    output = store.run_cli("doctor", *store.get_options(2), "--disk", "0").stdout
    assert f"{severity}  Yama        ptrace_scope is {scope}" in output
