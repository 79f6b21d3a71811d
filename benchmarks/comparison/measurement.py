"""One run of one workload on one system, in namespaces of its own."""

import json
import pickle
import shlex
import subprocess
import sys
import time
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

from tools.fault_cluster.cgroup import MemoryCgroup

from .applications import SUITES, get_suite_metrics, make_suite_command
from .network_delay import start_network_delay
from .peers import PEERS, run_command
from .settings import MEAN_PROJECTION_BYTES, MIB, Metrics, Settings

# mayfly-killed loses a daemon midway through the main job; mayfly-fuse has no preload library.
MAYFLY_SYSTEMS = ("mayfly", "mayfly-killed", "mayfly-fuse")
CACHED_MODE_VARIABLE = "MAYFLY_TEST_CACHED_MODE"
RUN_TIMEOUT_SECONDS = 1800
UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
KILL_LAST_NODE = "import json, os, sys; os.kill(json.load(sys.stdin)['nodes'][-1]['pid'], 9)"
BENCHMARK_MEMORY_BYTES = 256 * MIB
# Prints the time after a write to its first argument, or else to the store of `mayfly run`.
FIRST_WRITE_SCRIPT = 'echo data > "${1:-$MAYFLY_ROOT}/first" && date +%s.%N'


def make_bench_command(settings: Settings) -> list[object]:
    bench = settings.binary_directory / "mayfly-bench"
    options = ["--json", f"--processes={settings.processes_per_node * settings.node_count}"]
    if settings.workload in SUITES:
        return make_suite_command(settings)
    if settings.workload == "operations":
        return [bench, "operations", *options, f"--seed={settings.seed}"]
    if settings.workload == "first-write":
        return ["sh", "-c", FIRST_WRITE_SCRIPT, "sh"]
    return [bench, "run", *options, *settings.get_dataset_options()]


def make_mayfly_command(settings: Settings) -> list[object]:
    mayfly = settings.mayfly
    scratch, archive = settings.scratch_directory, settings.archive_directory
    disk_bytes = 2 * settings.node_data_bytes if settings.uses_disk else 0
    store = [mayfly, "run", "--launcher=local", f"--nodes={settings.node_count}",
             f"--memory={settings.node_memory_bytes // MIB}MiB", f"--disk={disk_bytes // MIB}MiB",
             f"--disk-dir={scratch}", f"--mount={scratch}/mount", f"--state-dir={scratch}/state"]
    bench = make_bench_command(settings)
    if settings.uses_archive:
        store += ["--stage-in", archive / "raw", "/raw", f"--report={scratch}/report.jsonl",
                  "--stage-out", "/results", archive / "results"]
    if settings.system == "mayfly-fuse":
        bench = ["env", "--unset=LD_PRELOAD", *bench]
    if settings.system == "mayfly-killed":
        status = shlex.join([str(mayfly), "status", "--json"])
        kill = shlex.join([sys.executable, "-c", KILL_LAST_NODE])
        bench += ["--tolerate-node-loss", "--midpoint-phase=write-intermediates",
                  f"--midpoint-command={status} | {kill}"]
    if settings.uses_cached_mode:
        store = ["env", f"{CACHED_MODE_VARIABLE}=1", *store]
    return [*store, "--", *bench]


def start_peer(settings: Settings) -> list[object]:
    """Starts the peer and returns the command that runs the workload on it."""
    command = [*make_bench_command(settings), *PEERS[settings.system](settings)]
    if settings.uses_archive:
        archive = settings.archive_directory
        command += [f"--copy-in={archive}", f"--copy-out={archive}"]
    return command


def run_in_namespaces(settings: Settings) -> int:
    run_command("ip", "link", "set", "lo", "up")
    if settings.round_trip_ms > 0:
        start_network_delay(settings.round_trip_ms / 1000)
    if settings.workload == "first-write":
        print(time.time(), flush=True)
    is_peer = settings.system in PEERS
    command = start_peer(settings) if is_peer else make_mayfly_command(settings)
    return subprocess.call([str(argument) for argument in command])


def get_rate_metrics(phases: list[dict[str, Any]]) -> Metrics:
    metrics = {}
    for phase in phases:
        if phase["bytes"] >= 32768 * phase["operations"] and "cached" not in phase["name"]:
            metrics[f"{phase['name']}, MiB/s"] = phase["mib_per_second"]
        else:
            metrics[f"{phase['name']}, k/s"] = phase["operations_per_second"] / 1000
    return metrics


def measure_system(settings: Settings) -> Metrics:
    """Raises CalledProcessError if the run fails."""
    with ExitStack() as stack:
        prefix: list[str] = []
        if settings.uses_disk:
            # The archive is in RAM, so the results that are copied to it count too.
            result_bytes = settings.projection_count * MEAN_PROJECTION_BYTES // 2
            store_bytes = settings.node_count * settings.node_memory_bytes
            cgroup = MemoryCgroup(store_bytes + result_bytes + BENCHMARK_MEMORY_BYTES)
            prefix = stack.enter_context(closing(cgroup)).get_command_prefix()
        start_time = time.monotonic()
        output = subprocess.run(
            [*prefix, *UNSHARE, sys.executable, "-m", __name__], input=pickle.dumps(settings),
            cwd=Path(__file__).parents[2], capture_output=True, timeout=RUN_TIMEOUT_SECONDS,
            check=True).stdout
        seconds = time.monotonic() - start_time
    if settings.workload == "first-write":
        launch_time, write_time = map(float, output.split())
        return {"launch to first write, ms": 1000 * (write_time - launch_time)}
    phases = json.loads(output)["phases"]
    if settings.workload in SUITES:
        return get_suite_metrics(settings.workload, phases)
    if settings.workload == "operations":
        return get_rate_metrics(phases)
    return {"launch to teardown, s": seconds,
            **{f"{phase['name']}, s": phase["seconds"] for phase in phases}}


if __name__ == "__main__":
    sys.exit(run_in_namespaces(pickle.load(sys.stdin.buffer)))
