"""Runs its arguments as steps in the directory `state` of a job, with an error for any failure.

A step is OPERATION:NAME[:TEXT]; see OPERATIONS. ARCHIVE_DIR is the first argument.
"""

import mmap
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

open_files = []


def open_file(name, text=""):
    """`text` stays in the buffer."""
    open_files.append(open(name, "a"))
    open_files[-1].write(text)


def write_through_duplicate(name, text):
    """The original descriptor stays open, as in a shell's `exec 3>name; echo text >&3`."""
    open_file(name)
    with open(os.dup(open_files[-1].fileno()), "w") as duplicate:
        duplicate.write(text)


def store_after_sync(name, text):
    descriptor = os.open(name, os.O_RDWR)
    os.fsync(descriptor)
    open_files.append(mmap.mmap(descriptor, 0))
    open_files[-1].write(text.encode())


def write_within_marker(name, marker_name):
    """The marker's lock delays the second write, unless `--write-behind` buffers it."""
    descriptor = os.open(name, os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"1")
    os.fsync(descriptor)
    with open(marker_name, "w") as marker:
        os.pwrite(descriptor, b"2", 0)
        marker.write("2")


def open_descriptors(count):
    open_files.extend(open(os.devnull) for _ in range(int(count)))


def kill_writer(name, text):
    if os.fork() == 0:
        os.write(os.open(name, os.O_WRONLY | os.O_CREAT | os.O_APPEND), text.encode())
        os.kill(os.getpid(), signal.SIGKILL)
    os.wait()


def close_inherited_file(name):
    with open(name, "w") as file:
        open_files.append(subprocess.Popen(["cat"], stdin=subprocess.PIPE,
                                           pass_fds=[file.fileno()]))


def wait_for_commit(name, text=""):
    path = Path(sys.argv[1], name)
    while not path.exists() or path.read_text() != text:
        time.sleep(0.02)


OPERATIONS = {
    "write": lambda name, text: Path(name).write_text(text),
    "open": open_file,
    "write_duplicate": write_through_duplicate,
    "store_after_sync": store_after_sync,
    "sync_mapping": lambda: open_files[-1].flush(),
    "write_within_marker": write_within_marker,
    "open_descriptors": open_descriptors,
    "rename": os.rename,
    "shell": lambda script: subprocess.run(["bash", "-c", script]),
    "kill": kill_writer,
    "inherit": close_inherited_file,
    "wait": wait_for_commit,
    "sleep": lambda seconds: time.sleep(float(seconds)),
    "declare": lambda program: subprocess.run([program, "checkpoint"], check=True),
    "print": lambda: print(*(f"{path}={path.read_text()}" for path in sorted(Path().iterdir()))),
    "crash": lambda: os.kill(os.getpid(), signal.SIGKILL),
}

if __name__ == "__main__":
    state = Path(os.environ["MAYFLY_MOUNTS"].split(":")[-1], "state")
    state.mkdir(exist_ok=True)
    os.chdir(state)
    for step in sys.argv[2:]:
        operation, *arguments = step.split(":")
        OPERATIONS[operation](*arguments)
