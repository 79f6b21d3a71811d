"""Runs each stage on all usable nodes, and again on the survivors if a worker fails."""

import argparse
import os
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import worker

MAXIMUM_ATTEMPT_COUNT = 3
WORKER_COMMAND = [sys.executable, worker.__file__]


@dataclass
class LocalLauncher:
    """Runs workers on this machine. A node is one of several paths to the shared directory."""

    roots: list[str]
    workers_per_node: int

    def find_usable_nodes(self) -> list[str]:
        return [root for root in self.roots if os.path.isdir(Path(root, "raw"))]

    def run_workers(self, stage: str, nodes: list[str]) -> bool:
        roots = nodes * self.workers_per_node
        command = [*WORKER_COMMAND, f"--count={len(roots)}"]
        processes = [
            subprocess.Popen([*command, f"--index={index}", stage, root])
            for index, root in enumerate(roots)
        ]
        exit_codes = [process.wait() for process in processes]
        return not any(exit_codes)


@dataclass
class SlurmLauncher:
    """Runs workers as steps of the current job. Every node has the shared directory at `root`."""

    root: str
    workers_per_node: int

    def find_usable_nodes(self) -> list[str]:
        # Slurm removes a failed node from a --no-kill job, but the job's environment still has it.
        squeue = ["squeue", "--noheader", "--format=%D", "--jobs", os.environ["SLURM_JOB_ID"]]
        srun = build_srun_command(int(subprocess.check_output(squeue)), tasks_per_node=1)
        probe = ["sh", "-c", 'test -d "$0/raw" && echo "$SLURMD_NODENAME"', self.root]
        return subprocess.run([*srun, *probe], stdout=subprocess.PIPE, text=True).stdout.split()

    def run_workers(self, stage: str, nodes: list[str]) -> bool:
        srun = build_srun_command(len(nodes), self.workers_per_node)
        command = [*srun, "--nodelist", ",".join(nodes), *WORKER_COMMAND, stage, self.root]
        return subprocess.run(command).returncode == 0


def build_srun_command(node_count: int, tasks_per_node: int) -> list[str]:
    return [
        "srun",
        "--overlap",
        "--kill-on-bad-exit=0",
        f"--nodes={node_count}",
        f"--ntasks={node_count * tasks_per_node}",
        f"--ntasks-per-node={tasks_per_node}",
    ]


def complete_stage(launcher: LocalLauncher | SlurmLauncher, stage: str) -> None:
    for attempt in range(1, MAXIMUM_ATTEMPT_COUNT + 1):
        nodes = launcher.find_usable_nodes()
        print(f"Stage {stage}, attempt {attempt}: {len(nodes)} nodes can read raw/", flush=True)
        if nodes and launcher.run_workers(stage, nodes):
            return
    sys.exit(f"Stage {stage} failed {MAXIMUM_ATTEMPT_COUNT} times")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    location = parser.add_mutually_exclusive_group(required=True)
    location.add_argument("--slurm", metavar="ROOT", help="the directory that contains raw/")
    location.add_argument("--local", metavar="ROOT", nargs="+", help="each node's path to it")
    parser.add_argument("--workers-per-node", type=int, default=2)
    arguments = parser.parse_args()
    if arguments.workers_per_node < 1:
        parser.error(f"--workers-per-node must be at least 1, not {arguments.workers_per_node}")

    launcher: LocalLauncher | SlurmLauncher
    if arguments.slurm:
        launcher = SlurmLauncher(arguments.slurm, arguments.workers_per_node)
    else:
        launcher = LocalLauncher(arguments.local, arguments.workers_per_node)
    for stage in worker.STAGES:
        complete_stage(launcher, stage)


if __name__ == "__main__":
    main()
