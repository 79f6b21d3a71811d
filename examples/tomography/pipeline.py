"""Runs each stage on all usable nodes, and repeats the tasks whose outputs are missing.

Only the outputs count, not the exit codes: a step that loses a node has finished most tasks.
This process never opens the shared directory, so it outlives the loss of its own node's mount.
"""

import argparse
import itertools
import os
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import planner

MAXIMUM_ATTEMPTS_WITHOUT_PROGRESS = 3
# Longer than Slurm needs to notice a dead node: SlurmdTimeout is 300 s by default.
PROBE_TIMEOUT_SECONDS = 900
PROBE_INTERVAL_SECONDS = 5
PLANNER_COMMAND = [sys.executable, planner.__file__]
WORKER_COMMAND = [sys.executable, str(Path(__file__).with_name("worker.py"))]


def read_output(command: list[str]) -> str:
    return subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout


@dataclass
class LocalLauncher:
    """Runs workers on this machine. A node is one of several paths to the shared directory."""

    roots: list[str]
    workers_per_node: int

    def find_usable_nodes(self) -> list[str]:
        return [root for root in self.roots if os.path.isdir(Path(root, "raw"))]

    def run_planner(self, node: str, arguments: list[str]) -> str:
        return read_output([*PLANNER_COMMAND, node, *arguments])

    def run_workers(self, nodes: list[str], plan_name: str) -> None:
        roots = nodes * self.workers_per_node
        command = [*WORKER_COMMAND, f"--count={len(roots)}"]
        processes = [
            subprocess.Popen([*command, f"--index={index}", root, plan_name])
            for index, root in enumerate(roots)
        ]
        for process in processes:
            process.wait()


@dataclass
class SlurmLauncher:
    """Runs workers as steps of the current job. Every node has the shared directory at `root`."""

    root: str
    workers_per_node: int

    def find_usable_nodes(self) -> list[str]:
        """Waits until every node of the job has answered, or Slurm has removed it."""
        # Slurm removes a failed node from a --no-kill job, but the job's environment still has it.
        squeue = ["squeue", "--noheader", "--format=%D", "--jobs", os.environ["SLURM_JOB_ID"]]
        probe = ["sh", "-c", 'test -d "$0/raw" && echo "$SLURMD_NODENAME" || echo -', self.root]
        deadline = time.monotonic() + PROBE_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            if node_count := int(read_output(squeue) or 0):
                answers = read_output([*build_srun_command(node_count, 1), *probe]).split()
                if len(answers) == node_count:
                    return sorted(answer for answer in answers if answer != "-")
            time.sleep(PROBE_INTERVAL_SECONDS)
        sys.exit(f"Some of the job's nodes did not answer within {PROBE_TIMEOUT_SECONDS} s")

    def run_planner(self, node: str, arguments: list[str]) -> str:
        srun = [*build_srun_command(1, 1), "--nodelist", node]
        return read_output([*srun, *PLANNER_COMMAND, self.root, *arguments])

    def run_workers(self, nodes: list[str], plan_name: str) -> None:
        srun = build_srun_command(len(nodes), self.workers_per_node)
        subprocess.run(
            [*srun, "--nodelist", ",".join(nodes), *WORKER_COMMAND, self.root, plan_name])


def build_srun_command(node_count: int, tasks_per_node: int) -> list[str]:
    return [
        "srun",
        "--overlap",
        "--kill-on-bad-exit=0",
        f"--nodes={node_count}",
        f"--ntasks={node_count * tasks_per_node}",
        f"--ntasks-per-node={tasks_per_node}",
    ]


def complete_stage(
    launcher: LocalLauncher | SlurmLauncher, stage: str, earlier_results: str | None
) -> None:
    planner_arguments = [stage, earlier_results] if earlier_results else [stage]
    lowest_task_count, progress_attempt = sys.maxsize, 0
    for attempt in itertools.count(1):
        nodes = launcher.find_usable_nodes()
        answer = launcher.run_planner(nodes[0], planner_arguments).split() if nodes else []
        task_count = int(answer[0]) if answer else sys.maxsize
        if task_count == 0:
            print(f"Stage {stage} is complete", flush=True)
            return
        if task_count < lowest_task_count:
            lowest_task_count, progress_attempt = task_count, attempt
        if attempt - progress_attempt >= MAXIMUM_ATTEMPTS_WITHOUT_PROGRESS:
            sys.exit(f"Stage {stage} made no progress in {attempt - progress_attempt} attempts")
        activity = f"run {task_count} tasks" if answer else "can read raw/, but there is no plan"
        print(f"Stage {stage}, attempt {attempt}: {len(nodes)} nodes {activity}", flush=True)
        if answer:
            launcher.run_workers(nodes, plan_name=answer[1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    location = parser.add_mutually_exclusive_group(required=True)
    location.add_argument("--slurm", metavar="ROOT", help="the directory that contains raw/")
    location.add_argument("--local", metavar="ROOT", nargs="+", help="each node's path to it")
    parser.add_argument("--workers-per-node", type=int, default=2)
    parser.add_argument("--earlier-results", metavar="DIR", help="results that need no repeating")
    arguments = parser.parse_args()
    if arguments.workers_per_node < 1:
        parser.error(f"--workers-per-node must be at least 1, not {arguments.workers_per_node}")

    launcher: LocalLauncher | SlurmLauncher
    if arguments.slurm:
        launcher = SlurmLauncher(arguments.slurm, arguments.workers_per_node)
    else:
        launcher = LocalLauncher(arguments.local, arguments.workers_per_node)
    for stage in planner.STAGES:
        complete_stage(launcher, stage, arguments.earlier_results)


if __name__ == "__main__":
    main()
