"""Changes to directories that the kernel of a node has just looked up."""

import contextlib
import errno
import os
import random
import subprocess
import sys
import time

import pytest

from support.posix import expect_errno
from support.system import pause_process

pytest_plugins = ["posix_fixtures"]

WALK_COUNT = 80


def repeat_walk(path):
    for _ in range(WALK_COUNT):
        os.stat(path)


def create_tree(directory, text):
    (directory / "outer/inner").mkdir(parents=True)
    (directory / "outer/inner/file").write_text(text)


@pytest.mark.sanitizer
@pytest.mark.parametrize("mutating_index", [0, 1], ids=["local", "remote"])
@pytest.mark.parametrize("name", ["outer", "outer/inner"])
def test_renamed_directory_is_gone_at_once(directories, mutating_index, name):
    root, path = directories[mutating_index], directories[0] / "outer/inner/file"
    for index in range(5):
        create_tree(root, str(index))
        assert path.read_text() == str(index)
        repeat_walk(path)
        (root / name).rename(root / f"old{index}")
        with expect_errno(errno.ENOENT):
            os.stat(path)


def test_recreated_directory_is_visible_after_a_failed_local_rmdir(directories):
    local_path, remote_path = (directory / "outer/inner/file" for directory in directories[:2])
    for index in range(5):
        create_tree(directories[1], str(index))
        assert local_path.read_text() == str(index)
        repeat_walk(local_path)
        with expect_errno(errno.ENOTEMPTY):
            local_path.parent.rmdir()
        remote_path.unlink()
        remote_path.parent.rmdir()


# Opens argv[1] with O_PATH, which sends nothing but LOOKUPs, after a line of input. Once the file
# argv[2] exists, prints whether argv[1] still does.
OPEN_PATH = """
import contextlib, os, sys
print("ready", flush=True)
sys.stdin.readline()
with contextlib.suppress(FileNotFoundError):  # Under load, the rename can come first.
    os.open(sys.argv[1], os.O_PATH)
while not os.path.exists(sys.argv[2]):
    pass
print(os.path.exists(sys.argv[1]), flush=True)
"""


def test_starved_caller_does_not_resolve_a_renamed_directory(store, tmp_path):
    store.start(3)
    local_path, remote_path = (mount / "directory" for mount in store.mounts[:2])
    remote_path.mkdir()
    daemon_pid = store.get_status()["nodes"][0]["pid"]
    flag_path = tmp_path / "renamed"
    processors = {random.choice(sorted(os.sched_getaffinity(0)))}
    with contextlib.ExitStack() as stack:
        def start_process(*arguments):
            process = stack.enter_context(subprocess.Popen(
                arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
            stack.callback(process.kill)
            return process

        caller = start_process(sys.executable, "-c", OPEN_PATH, local_path, flag_path)
        assert caller.stdout.readline() == "ready\n"
        spinners = [start_process("sh", "-c", "read line; while :; do :; done") for _ in range(8)]
        for process in spinners:
            os.sched_setaffinity(process.pid, processors)
        repeat_walk(local_path)
        time.sleep(0.04)
        with pause_process(daemon_pid):
            print(file=caller.stdin, flush=True)
            for process in spinners:
                print(file=process.stdin, flush=True)
            time.sleep(0.02)
            os.sched_setaffinity(caller.pid, processors)
            os.sched_setscheduler(caller.pid, os.SCHED_IDLE, os.sched_param(0))
        time.sleep(0.1)
        remote_path.rename(store.mounts[1] / "renamed")
        flag_path.touch()
        for process in spinners:
            process.kill()
        assert caller.stdout.readline() == "False\n"
