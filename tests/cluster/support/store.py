"""Drives one store through the command line."""

import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path

from .posix import KERNEL_VERSION
from .system import (BIN_DIRECTORY, find_bin_directory_with_hooks, find_mounts, find_processes,
                     signal_processes, stop_process, wait_until)

COMMAND_TIMEOUT_SECONDS = 120
IS_INSIDE_JOB = "MAYFLY_ROOT" in os.environ


class Store:
    """A store that keeps its state, mounts and disk files below the new `directory`.

    As a context manager it ends with `mayfly down`, and asserts that nothing is left.
    """

    def __init__(self, directory):
        directory.mkdir()
        self.directory = directory
        self.state_directory = directory / "state"
        self.log_directory = directory.with_name(f"{directory.name}-logs")
        self.environment = {}  # Added to the environment of every command.
        self.command_prefix = ()  # Precedes every command.
        self.mounts = []  # In rank order; set by `start`.
        self._commands = []

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        try:
            self.run_cli("down")
            for process in self._commands:
                process.terminate()
            self.assert_nothing_left()
        finally:
            self._remove_leftovers()
            print(self.read_logs())
        assert "Sanitizer" not in self.read_logs()

    def get_options(self, node_count):
        """Returns the store options of a small local store. Later options override them, but a
        later `--disk-dir` adds a disk."""
        return [
            *("--launcher", "local", "--interface", "lo", "--nodes", node_count),
            *("--memory", "256M", "--disk", "1G", "--disk-dir", self.directory / "disk"),
            *("--log-dir", self.log_directory),
        ]

    def spawn_cli(self, subcommand, *arguments, command_prefix=(), **popen_options):
        """Starts `mayfly subcommand`, with its output in pipes."""
        # An older kernel has only the cached mode.
        needs_hooks = (KERNEL_VERSION >= (6, 6)
                       and "MAYFLY_TEST_CACHED_MODE" in {*os.environ, *self.environment})
        directory = find_bin_directory_with_hooks(BIN_DIRECTORY) if needs_hooks else BIN_DIRECTORY
        command = [directory / "mayfly", subcommand, "--state-dir", self.state_directory]
        # pytest may run under the preload library, which conflicts with a sanitizer's runtime.
        inherited = {name: value for name, value in os.environ.items()
                     if name != "LD_PRELOAD" or not IS_INSIDE_JOB}
        process = subprocess.Popen(
            list(map(str, (*self.command_prefix, *command_prefix, *command, *arguments))),
            env=inherited | self.environment,
            errors="backslashreplace",
            start_new_session=True,
            stdin=subprocess.DEVNULL,
            **{"stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | popen_options,
        )
        self._commands.append(process)
        return process

    def run_cli(self, *arguments, expected_code=0, timeout=COMMAND_TIMEOUT_SECONDS, **options):
        """Runs a command as `spawn_cli` and `wait_for_exit` do."""
        return wait_for_exit(self.spawn_cli(*arguments, **options), expected_code, timeout)

    def run_job(self, node_count, *arguments, **options):
        """Runs `mayfly run`; `arguments` end with "--" and the command."""
        return self.run_cli("run", *self.get_options(node_count), *arguments, **options)

    def start(self, node_count, *options):
        self.run_cli("up", *self.get_options(node_count), *options)
        self.mounts = self.get_mounts()

    def get_status(self):
        return json.loads(self.run_cli("status", "--json").stdout)

    def get_mounts(self):
        return [Path(node["mount"]) for node in self.get_status()["nodes"]]

    def get_node(self, rank):
        return self.get_status()["nodes"][rank]

    def kill_node(self, rank):
        os.kill(self.get_node(rank)["pid"], signal.SIGKILL)

    def pause_node(self, rank):
        """Returns once every thread of the data process has stopped."""
        stop_process(self.get_node(rank)["pid"])

    def resume_node(self, rank):
        os.kill(self.get_node(rank)["pid"], signal.SIGCONT)

    def wait_until_protected(self, ready_count):
        """Waits until exactly `ready_count` nodes serve, and they hold two copies of everything."""

        def is_protected():
            status = self.get_status()
            states = [node["state"] for node in status["nodes"]]
            return status["state"] == "ready" and states.count("ready") == ready_count

        wait_until(is_protected, 60)

    def read_logs(self):
        return "".join(
            f"{path.name}: {line}\n"
            for path in sorted(self.log_directory.glob("*.log"))
            for line in path.read_text(errors="backslashreplace").splitlines()
        )

    def find_leftovers(self):
        processes = find_processes(self.directory)
        return [*processes.items(), *find_mounts(self.directory), *os.listdir(self.directory)]

    def assert_nothing_left(self, timeout_seconds=10):
        """Asserts that, within the timeout, no process, mount or file of the store exists."""
        with contextlib.suppress(AssertionError):
            wait_until(lambda: not self.find_leftovers(), timeout_seconds)
        leftovers = self.find_leftovers()
        assert not leftovers, f"the store has left {leftovers}"

    def _remove_leftovers(self):
        signal_processes(find_processes(self.directory), signal.SIGKILL)
        for mount in find_mounts(self.directory):
            subprocess.run(["fusermount3", "-u", "-z", "-q", mount], timeout=10)


def wait_for_exit(process, expected_code=0, timeout=COMMAND_TIMEOUT_SECONDS):
    """Returns a CompletedProcess. An `expected_code` of None accepts any exit code."""
    output, errors = process.communicate(timeout=timeout)
    assert expected_code in (None, process.returncode), (
        f"{process.args} exited with {process.returncode}, not {expected_code}:\n{output}{errors}"
    )
    return subprocess.CompletedProcess(process.args, process.returncode, output, errors)
