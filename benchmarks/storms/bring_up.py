"""All daemons start at once, and are torn down at once."""

import subprocess
import time

from .hosts import TIMEOUT_SECONDS, Hosts
from .report import report_measurement
from .store import StoreOptions, start_store


def measure_mpirun_seconds(task_count: int) -> float:
    """Returns the time that mpirun alone takes to start its last task."""
    start_time = time.time()
    output = subprocess.check_output(
        ["mpirun", "--enable-recovery", "--allow-run-as-root", "--oversubscribe", "--bind-to",
         "none", "--stdin", "none", "-n", str(task_count), "date", "+%s.%N"],
        timeout=TIMEOUT_SECONDS)
    return max(map(float, output.split())) - start_time


def run_bring_up_storm(hosts: Hosts, options: StoreOptions) -> None:
    if options.launcher == "mpi":
        report_measurement(hosts, "mpirun", seconds=measure_mpirun_seconds(options.node_count))
    with start_store(hosts, options) as store:
        report_measurement(hosts, "bring-up", nodes=options.node_count,
                           evictions=store.get_status()["evictions"] if hosts.index == 0 else 0,
                           ready_seconds=store.ready_seconds, teardown_seconds=store.tear_down())
