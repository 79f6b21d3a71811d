"""A real Slurm cluster on loopback, with private ports, key and directories."""

import contextlib
import getpass
import os
import socket
import subprocess
import tempfile
from pathlib import Path

from .ports import reserve_port
from .system import wait_until

TIMEOUT_SECONDS = 60
CPUS_PER_NODE = 4

CONFIGURATION = """\
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmctldPort={controller_port}
SlurmUser={user}
SlurmdUser={user}
AuthType=auth/munge
AuthInfo=socket={directory}/munge.socket
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool-%n
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/slurmd-%n.pid
SlurmdLogFile={directory}/slurmd-%n.log
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
MpiDefault=none
MailProg=/bin/true
KillWait=5
PartitionName=all Nodes=ALL Default=YES
"""


class SlurmCluster:
    """A context manager for munged, slurmctld and `node_count` slurmd processes."""

    def __init__(self, node_count):
        self.node_names = [f"node{index}" for index in range(node_count)]

    def __enter__(self):
        with contextlib.ExitStack() as stack:
            # Not below pytest's temporary directory: a socket path has at most 107 bytes.
            self._directory = Path(stack.enter_context(tempfile.TemporaryDirectory("-slurm")))
            self._directory.chmod(0o755)
            self.environment = {"SLURM_CONF": str(self._write_configuration(stack))}
            self._start_munge(stack)
            self._start_daemon(stack, "slurmctld", "-D")
            for name in self.node_names:
                self._start_daemon(stack, "slurmd", "-D", "-N", name)
            self.wait_until_idle()
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *exception_info):
        with self._stack:
            self.run_client("scancel", "--partition", "all")
            self.wait_until_idle()

    def run_client(self, *command):
        """Runs a Slurm command, which must succeed, and returns its standard output."""
        return subprocess.check_output(
            command, env=os.environ | self.environment, text=True, timeout=TIMEOUT_SECONDS
        )

    def wait_until_idle(self):
        """Waits until every node has registered and runs no job."""
        command = ["sinfo", "--noheader", "--Node", "--format", "%t"]
        wait_until(lambda: self.run_client(*command).split().count("idle") == len(self.node_names))

    def remove_node(self, name):
        """Marks the node as down, as Slurm does when it stops responding."""
        self.run_client("scontrol", "update", f"NodeName={name}", "State=DOWN", "Reason=test")
        self.node_names.remove(name)

    def _write_configuration(self, stack):
        text = CONFIGURATION.format(
            host=socket.gethostname().split(".")[0],
            controller_port=stack.enter_context(reserve_port()),
            user=getpass.getuser(),
            directory=self._directory,
        )
        for name in self.node_names:
            port = stack.enter_context(reserve_port())
            text += f"NodeName={name} NodeAddr=127.0.0.1 Port={port} CPUs={CPUS_PER_NODE}\n"
        path = self._directory / "slurm.conf"
        path.write_text(text)
        return path

    def _start_munge(self, stack):
        key_path = self._directory / "munge.key"
        key_path.touch(0o600)
        key_path.write_bytes(os.urandom(128))
        socket_path = self._directory / "munge.socket"
        self._start_daemon(
            stack,
            "munged",
            "--foreground",
            "--origin=127.0.0.1",
            f"--key-file={key_path}",
            f"--socket={socket_path}",
            f"--pid-file={self._directory}/munge.pid",
            f"--seed-file={self._directory}/munge.seed",
        )
        wait_until(socket_path.exists)

    def _start_daemon(self, stack, program, *arguments):
        command = [f"/usr/sbin/{program}", *arguments]
        process = subprocess.Popen(command, env=os.environ | self.environment, cwd=self._directory)
        stack.callback(process.wait)
        stack.callback(process.kill)
