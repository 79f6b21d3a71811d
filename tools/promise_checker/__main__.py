"""The command line: `record` on every node, then `read-back` on survivors, then `check`."""

import argparse
import math
import sys
from collections import Counter
from dataclasses import fields
from pathlib import Path

from .checks import Fault, Scenario, check_history, check_samples
from .history import load_history
from .recorder import record_input, record_load, record_read_back
from .status_samples import load_samples, record_samples
from .worker import RecorderOptions
from .workloads import MIXES


def add_recorder_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("directory", type=Path,
                        help="a directory in the store that no earlier recording has used")
    parser.add_argument("log_directory", type=Path, help="a directory outside the store")
    parser.add_argument("--node", type=int, required=True, help="this node's index, from 0")
    parser.add_argument("--nodes", dest="node_count", type=int, required=True)
    parser.add_argument("--workers", dest="workers_per_node", type=int, default=2)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--mix", choices=MIXES, default="posix")
    parser.add_argument("--s3-environment", dest="s3_environment_path", type=Path, metavar="FILE",
                        help="for --mix s3: this node's output of `mayfly s3-env --json`")


def add_check_options(check: argparse.ArgumentParser) -> None:
    check.add_argument("log_directory", type=Path,
                       help="searched recursively for *.jsonl and *.status")
    check.add_argument("--crashed", type=int, nargs="+", default=[], metavar="NODE")
    check.add_argument("--evicted", type=int, nargs="+", default=[], metavar="NODE",
                       help="nodes that were paused or cut off")
    check.add_argument("--allow-errors", nargs="+", default=[], choices=["ENOSPC", "EROFS", "EIO"])
    check.add_argument("--clock-skew", type=float, default=0.0, metavar="SECONDS",
                       help="the largest difference between the clocks of two nodes")
    for name, description in [("--fault", "a node, its disk or its link was slow or damaged"),
                              ("--outage", "a node's copies were unusable")]:
        check.add_argument(name, type=float, nargs=3, action="append", default=[],
                           metavar=("NODE", "START", "END"),
                           help=f"{description} between two Unix times; repeatable")
    check.add_argument("--stall-limit", type=float, metavar="SECONDS",
                       help="check the waits of the healthy nodes")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tools.promise_checker", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    add_recorder_options(commands.add_parser(
        "create-input", help="write this node's input into an archive directory, for a stage-in"))

    record = commands.add_parser("record", help="run this node's workers until a limit or SIGTERM")
    add_recorder_options(record)
    record.add_argument("--duration", type=float, default=math.inf, metavar="SECONDS")
    record.add_argument("--steps", type=int, default=sys.maxsize, help="for each worker")

    read_back = commands.add_parser(
        "read-back", help="read everything, after all workers have ended and the store is stable")
    add_recorder_options(read_back)
    read_back.add_argument("--part", type=int, nargs=2, default=[0, 1], metavar=("INDEX", "COUNT"),
                           help="read only one of COUNT disjoint parts")

    record_status = commands.add_parser(
        "record-status", help="sample the status and this node's resident memory until SIGTERM")
    record_status.add_argument("log_directory", type=Path, help="a directory outside the store")
    record_status.add_argument("--node", type=int, required=True, help="the local daemon's rank")
    record_status.add_argument("status_command", nargs="+", help="-- mayfly status --json")

    add_check_options(commands.add_parser(
        "check", help="check the logs of all nodes, dead ones included"))

    arguments = parser.parse_args()
    if "mix" in arguments and not 0 <= arguments.node < arguments.node_count:
        parser.error(f"--node {arguments.node} is outside 0 to {arguments.node_count - 1}")
    if "mix" in arguments and arguments.mix == "s3" and not arguments.s3_environment_path:
        parser.error("--mix s3 needs --s3-environment")
    return arguments


def check_logs(log_directory: Path, scenario: Scenario) -> bool:
    """Prints the violations and a summary. Returns whether there was no violation."""
    history = load_history(log_directory)
    if not any(operation.writes and operation.is_acknowledged for operation in history):
        sys.exit(f"the logs below {log_directory} contain no acknowledged write")
    samples = load_samples(log_directory)
    violations = check_history(history, scenario) + check_samples(samples, scenario)
    for violation in violations:
        print(violation)
    errors = Counter(operation.error for operation in history if operation.error)
    node_count = len({operation.node for operation in history})
    print(f"{len(history)} operations on {node_count} nodes, errors {dict(errors)}, "
          f"{len(samples)} status samples, {len(violations)} violations")
    return not violations


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "check":
        faults = [Fault(int(node), start, end, is_outage)
                  for is_outage, values in [(False, arguments.fault), (True, arguments.outage)]
                  for node, start, end in values]
        scenario = Scenario(arguments.crashed, arguments.evicted, arguments.allow_errors,
                            arguments.clock_skew, faults, arguments.stall_limit)
        return 0 if check_logs(arguments.log_directory, scenario) else 1
    if arguments.command == "record-status":
        record_samples(arguments.log_directory, arguments.node, arguments.status_command)
        return 0
    options = RecorderOptions(**{field.name: getattr(arguments, field.name)
                                 for field in fields(RecorderOptions)})
    if arguments.command == "record":
        return 0 if record_load(options, arguments.duration, arguments.steps) else 1
    if arguments.command == "create-input":
        record_input(options)
    else:
        record_read_back(options, *arguments.part)
    return 0


if __name__ == "__main__":
    sys.exit(main())
