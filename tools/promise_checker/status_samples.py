"""Samples of `mayfly status` and of the local daemon's memory, taken during a recording."""

import json
import re
import signal
import subprocess
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

INTERVAL_SECONDS = 0.5

ResidentField = Literal["VmRSS", "VmHWM"]


@dataclass
class StatusSample:
    node: int
    start: float
    end: float
    status: Any  # The output of `mayfly status --json`, or None if the command printed nothing.
    peak_resident_bytes: int = 0  # Of the daemon of `node`, or 0 if that is unknown.

    def __str__(self) -> str:
        return f"status (node {self.node}, start {self.start:.6f})"


def read_resident_bytes(pid: int, field: ResidentField) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(re.findall(rf"{field}:\s*(\d+) kB", status)[0]) * 1024


def take_sample(node: int, status_command: list[str]) -> StatusSample:
    start = time.time()
    output = subprocess.run(status_command, stdout=subprocess.PIPE).stdout
    sample = StatusSample(node, start, time.time(), json.loads(output) if output else None)
    if sample.status is not None and sample.status["nodes"][node]["state"] != "dead":
        with suppress(OSError, IndexError):  # The daemon has exited since.
            sample.peak_resident_bytes = read_resident_bytes(sample.status["nodes"][node]["pid"],
                                                             "VmHWM")
    return sample


def record_samples(log_directory: Path, node: int, status_command: list[str]) -> None:
    """Takes at least one sample, and runs until SIGTERM."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    log_directory.mkdir(parents=True, exist_ok=True)
    with open(log_directory / f"node{node}.status", "xb", buffering=0) as log:
        while True:
            log.write(json.dumps(vars(take_sample(node, status_command))).encode() + b"\n")
            if signal.sigtimedwait([signal.SIGTERM], INTERVAL_SECONDS):
                return


def load_samples(log_directory: Path) -> list[StatusSample]:
    """Merges all samples below `log_directory`. An incomplete last line is ignored."""
    return [StatusSample(**json.loads(line)) for path in sorted(log_directory.rglob("*.status"))
            for line in path.read_bytes().split(b"\n")[:-1]]
