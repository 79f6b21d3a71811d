"""Waits for a job's precopies, and kills the job."""

import os
import re
import signal
import subprocess

from .system import find_mounts, find_processes, signal_processes, wait_until

TIMEOUT_SECONDS = 120


def kill_job(store, job):
    """Kills all processes, and removes what the scheduler's epilog would."""
    signal_processes(find_processes(store.directory), signal.SIGSTOP)
    signal_processes([job.pid, *find_processes(store.directory)], signal.SIGKILL)
    wait_until(lambda: not find_processes(store.directory))
    for mount in find_mounts(store.directory):
        subprocess.run(["umount", "--lazy", mount], check=True, timeout=TIMEOUT_SECONDS)
    subprocess.run(["rm", "-r", *store.directory.iterdir()], check=True, timeout=TIMEOUT_SECONDS)


def write_contents(directory, contents):
    for name, data in contents.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(data)


def read_contents(directory):
    """Returns {relative path: bytes} of all files but those of a checkpoint's control directory."""
    contents = {}
    for parent, _, names in os.walk(directory):
        for path in (os.path.join(parent, name) for name in names):
            try:
                with open(path, "rb") as file:
                    contents[os.path.relpath(path, directory)] = file.read()
            except FileNotFoundError:
                continue
    return {name: data for name, data in contents.items() if ".mayfly-checkpoint/" not in name}


def wait_until_saved(directory, contents):
    """Waits until a copy of each file exists, and a record of the precopies names it. A job
    with a checkpoint must also have confirmed the pass of each record."""

    def is_saved():
        files = read_contents(directory)
        records = b"".join(data for name, data in files.items() if ".precopy/" in name)
        if any(".precopy/link-" in name for name in files):
            passes = re.findall(rb'"pass":(\d+)', records)
            completed_passes = re.findall(rb'"completed_pass":(\d+)', records)
            if max(map(int, passes), default=0) > max(map(int, completed_passes), default=0):
                return False
        return all(data in files.values() and f'"{os.path.basename(name)}"'.encode() in records
                   for name, data in contents.items())

    wait_until(is_saved, TIMEOUT_SECONDS, poll_seconds=0.5)
