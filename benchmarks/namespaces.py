"""Runs the storm main-job with a network namespace and a limited link for each host. Needs root.

Other options go to `python3 -m benchmarks.storms main-job`, and words after `--` to the store.
The hosts share the cores, so the columns Kernel, Stolen, Idle and Disk are the whole machine's.
"""

import argparse
import secrets
import subprocess
import sys
import tempfile
from contextlib import ExitStack, closing
from pathlib import Path

from tools.fault_cluster.cgroup import Cgroup, create_cgroup
from tools.fault_cluster.network import Network, get_address

from .storms.phase_table import format_table

COORDINATOR_PORT = 7400


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.namespaces", description=__doc__,
                                     allow_abbrev=False)
    parser.add_argument("--hosts", type=int, default=8)
    parser.add_argument("--link-mbit", type=int, default=100, help="of each host, 0 for no limit")
    parser.add_argument("--slow-link-mbit", type=int, help="of host 1")
    parser.add_argument("--slow-cpu-percent", type=int,
                        help="of one core, for all processes of host 1 together")
    return parser


def run_hosts(arguments: argparse.Namespace, storm_arguments: list[str],
              cleanup: ExitStack) -> str:
    """Returns the output of host 0."""
    secret_file = Path(cleanup.enter_context(tempfile.TemporaryDirectory())) / "secret"
    secret_file.write_text(secrets.token_hex())
    network = cleanup.enter_context(closing(Network(arguments.hosts)))
    processes = []
    for index, namespace in enumerate(network.namespaces):
        prefix = namespace.get_command_prefix()
        if rate := (index == 1 and arguments.slow_link_mbit) or arguments.link_mbit:
            network.limit_link(index, rate)
        if index == 1 and arguments.slow_cpu_percent:
            quota_us = arguments.slow_cpu_percent * 1000
            cgroup = Cgroup(create_cgroup("cpu", {"cpu.cfs_quota_us": quota_us},
                                          {"cpu.max": quota_us}))
            prefix += cleanup.enter_context(closing(cgroup)).get_command_prefix()
        processes.append(cleanup.enter_context(subprocess.Popen(
            [*prefix, sys.executable, "-m", "benchmarks.storms", "main-job",
             f"--nodes={arguments.hosts}", f"--hosts={arguments.hosts}", f"--host-index={index}",
             f"--coordinator={get_address(0)}:{COORDINATOR_PORT}", f"--secret-file={secret_file}",
             *storm_arguments], stdout=subprocess.PIPE, text=True)))
    output = processes[0].communicate()[0]
    if failed_indexes := [index for index, process in enumerate(processes) if process.wait()]:
        sys.exit(f"{output}The storm failed on hosts {failed_indexes}.")
    return output


def main() -> None:
    words = sys.argv[1:]
    separator_index = words.index("--") if "--" in words else len(words)
    arguments, storm_arguments = create_parser().parse_known_args(words[:separator_index])
    with ExitStack() as cleanup:
        output = run_hosts(arguments, storm_arguments + words[separator_index:], cleanup)
    print(format_table(output.splitlines()))


if __name__ == "__main__":
    main()
