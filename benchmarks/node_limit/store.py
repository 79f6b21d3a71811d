"""A local store without a disk tier, and the resources that its daemons use."""

import json
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from tools.fault_cluster.polling import wait_until

from ..local_store import read_processor_seconds

TIMEOUT_SECONDS = 600


@dataclass(frozen=True)
class Build:
    """One column of the output."""

    binary_directory: Path
    thread_count: int | None


class Store:
    def __init__(self, build: Build, state_directory: Path) -> None:
        self.build = build
        self._state_option = f"--state-dir={state_directory}"

    def run_cli(self, command: str, *arguments: str | Path) -> bytes:
        return subprocess.check_output(
            [self.build.binary_directory / "mayfly", command, self._state_option, *arguments],
            timeout=TIMEOUT_SECONDS)

    def run_client(self, command: Sequence[str | Path], uses_preload: bool = True) -> Any:
        """Returns the JSON that `command` prints."""
        return json.loads(self.run_cli("exec", "--", *command) if uses_preload
                          else subprocess.check_output(command, timeout=TIMEOUT_SECONDS))

    def get_node_values(self, name: str) -> list[Any]:
        return [node[name] for node in json.loads(self.run_cli("status", "--json"))["nodes"]]

    def remove_files(self) -> None:
        """Removes the files of the root directory, and waits until their memory is free."""
        mount = self.get_node_values("mount")[0]
        subprocess.run(["find", mount, "-type", "f", "-delete"], check=True,
                       timeout=TIMEOUT_SECONDS)
        wait_until(lambda: all(size < 2**22 for size in self.get_node_values("memory_used_bytes")),
                   "the removed files are freed")


@contextmanager
def start_store(build: Build, node_count: int, memory_bytes: int) -> Iterator[Store]:
    with tempfile.TemporaryDirectory() as scratch:
        store = Store(build, Path(scratch) / "state")
        store.run_cli("up", "--launcher=local", "--interface=lo", f"--nodes={node_count}",
                      f"--memory={memory_bytes}B", "--disk=0",
                      *([f"--threads={build.thread_count}"] if build.thread_count else []))
        try:
            yield store
        finally:
            store.run_cli("down")


def count_sleeps(pids: list[int]) -> int:
    """Each sleep of a thread costs another thread a wake-up."""
    return sum(int(re.findall(r"\nvoluntary_ctxt_switches:\s+(\d+)", path.read_text())[0])
               for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/status"))


@dataclass(frozen=True)
class Usage:
    seconds: float
    processor_seconds: float
    sleep_count: int

    @staticmethod
    def read(pids: list[int]) -> "Usage":
        return Usage(time.monotonic(), read_processor_seconds(pids), count_sleeps(pids))

    def __sub__(self, earlier: "Usage") -> "Usage":
        return Usage(self.seconds - earlier.seconds,
                     self.processor_seconds - earlier.processor_seconds,
                     self.sleep_count - earlier.sleep_count)
