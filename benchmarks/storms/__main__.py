"""Runs one storm and prints a JSON line for each measurement (docs/benchmarks.md).

Words after `--` are options of the store, such as `--memory 64M`.
"""

import argparse
import resource
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

from .application_load import PATTERNS
from .bring_up import run_bring_up_storm
from .create import CreateOptions, run_create_storm
from .hosts import Hosts
from .main_job import MainJobOptions, run_main_job
from .node_death import NodeDeathOptions, run_node_death
from .raw_tcp import measure_raw_tcp
from .reprotection import ReprotectionOptions, run_reprotection
from .store import StoreOptions, StormFailure


def parse_address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    if not host or not port.isdecimal():
        raise argparse.ArgumentTypeError(f"'{text}' is not HOST:PORT")
    return host, int(port)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.storms", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("storm", choices=["bring-up", "create", "main-job", "node-death",
                                          "raw-tcp", "reprotection"])
    parser.add_argument("--nodes", type=int, required=True)
    parser.add_argument("--repeats", type=int, default=1, help="runs, each with a new store")
    parser.add_argument("--launcher", choices=["local", "mpi"], default="local",
                        help="on one machine")

    group = parser.add_argument_group("separate machines: start the command once on each")
    group.add_argument("--coordinator", type=parse_address, metavar="HOST:PORT",
                       help="address of host 0; the next four ports are used too")
    group.add_argument("--hosts", type=int, default=1, help="machines that share --nodes")
    group.add_argument("--host-index", type=int, default=0, help="from 0 to --hosts minus 1")
    group.add_argument("--secret-file", type=Path, help="for `mayfly daemon`")

    group = parser.add_argument_group("create, main-job, raw-tcp and reprotection")
    group.add_argument("--processes", type=int, default=64, help="of each node")
    group.add_argument("--suites", default="small,empty,makedirs,checkpoint,large",
                       help="of `mayfly-bench operations`, in order")
    group.add_argument("--empty-files", type=int, default=100, help="of each process")
    group.add_argument("--shared-records", type=int, default=32, help="of each process")
    group.add_argument("--large-size", default="8MiB", help="of each process's file")
    group.add_argument("--no-preload", action="store_true", help="use FUSE alone")
    group.add_argument("--raw-seconds", type=float, default=5.0, help="for each message size")
    group.add_argument("--segment-bytes", type=int, default=0,
                       help="the largest segment of raw TCP, 0 for the MTU's; daemons use 8960")

    group = parser.add_argument_group("main-job")
    group.add_argument("--projections", type=int, default=64, help="of each node")
    group.add_argument("--projection-size", default="3750000", help="the mean")
    group.add_argument("--slab-reads", type=int, default=512, help="of each process")
    group.add_argument("--checkpoint-size", default="1MB", help="of each process")
    group.add_argument("--fault-command", metavar="SHELL",
                       help="host 0 runs it halfway through writing the intermediates; it must "
                            "end --lost-nodes other machines, and print nothing to stdout")
    group.add_argument("--lost-nodes", type=int, default=1, help="with --fault-command")

    group = parser.add_argument_group("node-death and reprotection")
    group.add_argument("--victim", type=int, default=0, help="a rank; 0 is the consensus leader")
    group.add_argument("--fill", type=float, default=0.85,
                       help="both copies of the stored data, as a fraction of --memory")
    group.add_argument("--steady-seconds", type=float, default=8.0,
                       help="of warm-up, and again of load before the fault")
    group.add_argument("--patterns", nargs="+", choices=PATTERNS, default=list(PATTERNS),
                       help="of the applications; each kills one rank, from --victim on")
    group.add_argument("--max-load-seconds", type=float, default=240.0,
                       help="the applications stop this long after the eviction, at the latest")
    group.add_argument("--clock-skew", type=float, default=0.0, metavar="SECONDS",
                       help="the largest difference between the clocks of two machines")
    group.add_argument("--external-fault", action="store_true",
                       help="after the line fault-due, wait for the victim's machine to fail")
    return parser


def check_arguments(parser: argparse.ArgumentParser, arguments: argparse.Namespace) -> None:
    if not 0 <= arguments.host_index < arguments.hosts <= arguments.nodes:
        parser.error(f"expected 0 <= --host-index {arguments.host_index} < --hosts "
                     f"{arguments.hosts} <= --nodes {arguments.nodes}")
    if not 0 <= arguments.victim < arguments.nodes - 1:  # The last rank runs on host 0.
        parser.error(f"--victim {arguments.victim} is outside 0 to {arguments.nodes - 2}")
    if arguments.storm == "raw-tcp" and arguments.hosts == 1:
        parser.error("raw-tcp needs --hosts of at least 2")
    if arguments.storm == "node-death" and arguments.hosts not in (1, arguments.nodes):
        parser.error(f"node-death needs --hosts 1 or {arguments.nodes}, not {arguments.hosts}")
    if arguments.fault_command and (arguments.hosts != arguments.nodes or arguments.repeats != 1):
        parser.error(f"--fault-command needs --hosts {arguments.nodes} and --repeats 1, not "
                     f"{arguments.hosts} and {arguments.repeats}")
    if arguments.storm == "reprotection":
        if arguments.hosts != arguments.nodes:
            parser.error(f"reprotection needs --hosts {arguments.nodes}, not {arguments.hosts}")
        if arguments.victim + len(arguments.patterns) >= arguments.nodes:
            parser.error(f"--victim {arguments.victim} is too high for {len(arguments.patterns)} "
                         f"--patterns on {arguments.nodes} nodes")
    if arguments.hosts > 1 and not (arguments.coordinator and arguments.secret_file):
        parser.error(f"--hosts {arguments.hosts} needs --coordinator and --secret-file")


def run_storm(hosts: Hosts, arguments: argparse.Namespace, store_arguments: list[str]) -> None:
    store = StoreOptions(arguments.nodes, arguments.launcher, arguments.secret_file,
                         store_arguments)
    if arguments.storm == "bring-up":
        run_bring_up_storm(hosts, store)
    elif arguments.storm == "create":
        run_create_storm(hosts, store, CreateOptions(
            arguments.suites.split(","), arguments.processes, arguments.empty_files,
            arguments.shared_records, arguments.large_size, not arguments.no_preload))
    elif arguments.storm == "main-job":
        run_main_job(hosts, store, MainJobOptions(
            arguments.processes, arguments.projections, arguments.projection_size,
            arguments.slab_reads, arguments.checkpoint_size, not arguments.no_preload,
            arguments.fault_command, arguments.lost_nodes))
    elif arguments.storm == "node-death":
        run_node_death(hosts, store, NodeDeathOptions(
            arguments.victim, arguments.fill, arguments.steady_seconds, arguments.clock_skew,
            arguments.external_fault))
    elif arguments.storm == "reprotection":
        run_reprotection(hosts, store, ReprotectionOptions(
            arguments.patterns, arguments.victim, arguments.fill, arguments.processes,
            arguments.steady_seconds, arguments.max_load_seconds))
    else:
        measure_raw_tcp(hosts, arguments.processes, arguments.raw_seconds,
                        arguments.segment_bytes)


def main() -> None:
    words = sys.argv[1:]
    separator_index = words.index("--") if "--" in words else len(words)
    parser = create_parser()
    arguments = parser.parse_args(words[:separator_index])
    check_arguments(parser, arguments)
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    try:
        with ExitStack() as cleanup:
            hosts = Hosts(arguments.host_index, arguments.hosts, arguments.coordinator, cleanup)
            for _ in range(arguments.repeats):
                run_storm(hosts, arguments, words[separator_index + 1:])
    except (StormFailure, OSError, subprocess.SubprocessError) as error:
        sys.exit(f"{arguments.storm} failed: {error}")


if __name__ == "__main__":
    main()
