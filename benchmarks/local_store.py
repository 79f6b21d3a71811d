"""Runs a benchmark as the job of a store on this machine."""

import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from tools.fault_cluster.cluster import EXECUTABLE


def run_job(node_count: int, memory: str, command: list[str], *options: str,
            checks_exit_code: bool = True) -> None:
    """Runs `command` with the preload library in a new store that has no disk tier."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        subprocess.run(
            [EXECUTABLE, "run", "--launcher=local", "--interface=lo", f"--nodes={node_count}",
             f"--memory={memory}", "--disk=0", f"--state-dir={scratch}/state", *options, "--",
             *command], cwd=Path(__file__).parents[1], check=checks_exit_code)


def get_status() -> Any:
    """Returns the status of the store whose job this process belongs to."""
    return json.loads(subprocess.check_output([EXECUTABLE, "status", "--json"]))


def count_requests() -> int:
    return sum(node["requests_served"] for node in get_status()["nodes"])


def read_processor_seconds(pids: list[int]) -> float:
    return sum(int(path.read_text().split()[0]) for pid in pids
               for path in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9
