"""Runs mayfly-s3-bench alternately on Mayfly's endpoints, its mounts and SeaweedFS. Needs root."""

import argparse
import json
import os
import re
import secrets
import subprocess
import sys
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from urllib.error import HTTPError
from urllib.request import ProxyHandler, build_opener

from tools.fault_cluster.polling import wait_until

from .measurement import RUN_TIMEOUT_SECONDS, UNSHARE
from .peers import mount_tmpfs, run_command, start_server, wait_for_port
from .settings import MIB, Metrics
from .table import print_table

# Each workload's object size, client count and objects for each client.
WORKLOADS = {"4 KiB, 16": (4096, 16, 1000), "4 KiB, 64": (4096, 64, 250),
             "64 MiB, 16": (64 * MIB, 16, 4), "64 MiB, 1": (64 * MIB, 1, 8)}
MASTER_PORT = 9333
FILER_PORT = 8888
FIRST_VOLUME_PORT = 8000
FIRST_GATEWAY_PORT = 7000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.comparison.s3",
                                     description=__doc__)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--memory", default="8GiB", help="of each Mayfly node")
    parser.add_argument("--bin-dir", type=Path, default=Path("build/release/bin"))
    parser.add_argument("--weed", default="weed", help="the SeaweedFS executable")
    parser.add_argument("--scratch-dir", type=Path, help=argparse.SUPPRESS)
    return parser.parse_args()


def start_mayfly_mounts(arguments: argparse.Namespace) -> list[object]:
    """Like the other systems' functions, it returns the target options of mayfly-s3-bench."""
    mayfly = arguments.bin_dir / "mayfly"
    os.environ["MAYFLY_STATE_DIR"] = str(arguments.scratch_dir / "state")
    run_command(mayfly, "up", "--launcher=local", f"--nodes={arguments.nodes}",
                f"--memory={arguments.memory}", "--disk=0")
    nodes = json.loads(run_command(mayfly, "status", "--json"))["nodes"]
    return ["--mounts", *(node["mount"] for node in nodes)]


def start_mayfly_endpoints(arguments: argparse.Namespace) -> list[object]:
    start_mayfly_mounts(arguments)
    ports = []
    for rank in range(arguments.nodes):
        environment = json.loads(
            run_command(arguments.bin_dir / "mayfly", "s3-env", "--json", f"--rank={rank}"))
        ports.append(environment.pop("endpoint").rpartition(":")[2])
        os.environ.update({f"AWS_{name.upper()}": value for name, value in environment.items()})
    return ["--ports", *ports]


def query_master(path: str) -> bytes:
    """Returns nothing while the master refuses."""
    opener = build_opener(ProxyHandler({}))
    with suppress(HTTPError), opener.open(f"http://127.0.0.1:{MASTER_PORT}{path}") as response:
        return bytes(response.read())
    return b""


def start_seaweedfs(arguments: argparse.Namespace) -> list[object]:
    """Starts a volume server and a gateway for each node, and one unreplicated filer."""
    weed, scratch = arguments.weed, arguments.scratch_dir
    os.environ.update(AWS_ACCESS_KEY_ID="benchmark", AWS_SECRET_ACCESS_KEY=secrets.token_hex(20))
    addresses = ("-ip=127.0.0.1", f"-master=127.0.0.1:{MASTER_PORT}")
    start_server(weed, "master", "-ip=127.0.0.1", "-telemetry=false", "-peers=none",
                 "-defaultReplication=001", f"-mdir={scratch}")
    wait_for_port(MASTER_PORT)
    for index in range(arguments.nodes):
        directory = scratch / f"volume{index}"
        directory.mkdir()
        start_server(weed, "volume", *addresses, f"-port={FIRST_VOLUME_PORT + index}", "-max=100",
                     f"-dir={directory}")
    start_server(weed, "filer", *addresses, f"-defaultStoreDir={scratch}",
                 f"-localSocket={scratch}/filer.socket")
    wait_for_port(FILER_PORT)
    ports = range(FIRST_GATEWAY_PORT, FIRST_GATEWAY_PORT + arguments.nodes)
    for port in ports:
        start_server(weed, "s3", "-ip.bind=127.0.0.1", f"-filer=127.0.0.1:{FILER_PORT}",
                     f"-port={port}", "-port.iceberg=0", f"-localSocket={scratch}/{port}.socket")
    for port in ports:
        wait_for_port(port)
    wait_until(lambda: query_master("/dir/status").count(b'"PublicUrl"') == len(ports),
               "all volume servers have registered")
    # A new master pauses for 15 s after its first volume, and PUTs fail meanwhile.
    wait_until(lambda: bool(re.search(rb'"fid":"[2-9]', query_master("/dir/assign"))),
               "the master creates volumes")
    return ["--ports", *ports]


SYSTEMS = {"mayfly-s3": start_mayfly_endpoints, "mayfly-fuse": start_mayfly_mounts,
           "seaweedfs": start_seaweedfs}


def measure_in_namespaces(arguments: argparse.Namespace) -> Metrics:
    """The caller is the first process of private namespaces, so its exit ends all servers."""
    run_command("ip", "link", "set", "lo", "up")
    mount_tmpfs(arguments.scratch_dir)
    os.environ.update(TMPDIR=str(arguments.scratch_dir), AWS_EC2_METADATA_DISABLED="true")
    targets = SYSTEMS[arguments.systems[0]](arguments)
    metrics = {}
    for name, (size, client_count, object_count) in WORKLOADS.items():
        rates = json.loads(run_command(
            arguments.bin_dir / "mayfly-s3-bench", f"--size={size}", f"--clients={client_count}",
            f"--objects={object_count}", f"--seed={time.time_ns()}", *targets))
        for method, rate in rates.items():
            if size < MIB:
                metrics[f"{method} {name} clients, k/s"] = rate / 1000
            elif method in ("PUT", "GET"):
                metrics[f"{method} {name} clients, MiB/s"] = rate * size / MIB
    return metrics


def main() -> None:
    arguments = parse_arguments()
    if arguments.scratch_dir:
        print(json.dumps(measure_in_namespaces(arguments)))
        return
    runs = defaultdict(list)
    for system in arguments.repeats * list(arguments.systems):
        with TemporaryDirectory() as scratch:
            command = [*UNSHARE, sys.executable, "-m", "benchmarks.comparison.s3", *sys.argv[1:],
                       f"--systems={system}", f"--scratch-dir={scratch}"]
            output = subprocess.check_output(command, timeout=RUN_TIMEOUT_SECONDS)
        runs[system].append(json.loads(output))
    print_table("Objects", runs)


if __name__ == "__main__":
    main()
