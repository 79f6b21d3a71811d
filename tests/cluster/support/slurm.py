"""Real Slurm clusters with private addresses, keys and directories. Several can run at once."""

import contextlib
import getpass
import os
import pwd
import re
import socket
import subprocess
import tempfile
from pathlib import Path

from tools.fault_cluster.host import Host
from tools.fault_cluster.network import Network, get_address

from .ports import reserve_port
from .system import BIN_DIRECTORY, REPOSITORY_DIRECTORY, wait_until

TIMEOUT_SECONDS = 60
JOB_TIMEOUT_SECONDS = 400
CPUS_PER_NODE = 4
FREEZER_DIRECTORY = Path("/sys/fs/cgroup/freezer")

CONFIGURATION = """\
ClusterName=test
SlurmUser={user}
SlurmdUser={user}
AuthType=auth/munge
AuthInfo=socket={directory}/munge.socket,cred_expire=5
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool-%n
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/slurmd-%n.pid
SlurmctldLogFile={directory}/slurmctld.log
SlurmdLogFile={directory}/slurmd-%n.log
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=2
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
MpiDefault=none
MailProg=/bin/true
ReturnToService=2
PartitionName=all Nodes=ALL Default=YES
"""


def remove_cgroup_tree(directory):
    for path, _, _ in os.walk(directory, topdown=False):
        os.rmdir(path)


class SlurmCluster:
    """A context manager for munged, slurmctld and `node_count` slurmd processes on loopback.

    `settings` are further parameters of slurm.conf, such as `KillWait=30` or `SlurmdTimeout=10`.
    """

    def __init__(self, node_count, **settings):
        self.node_names = [f"node{index}" for index in range(node_count)]
        self._settings = {"KillWait": 5, "ProctrackType": "proctrack/linuxproc"} | settings

    def __enter__(self):
        with contextlib.ExitStack() as stack:
            # A socket path has at most 107 bytes, and an isolated node has its own /tmp.
            directory = stack.enter_context(tempfile.TemporaryDirectory("-slurm", dir="/var/tmp"))
            self._directory = Path(directory)
            self._directory.chmod(0o755)
            self.environment = {"SLURM_CONF": f"{directory}/slurm.conf"}
            lines = self._create_hosts(stack)
            lines += [f"{name}={value}" for name, value in self._settings.items()]
            text = CONFIGURATION.format(user=getpass.getuser(), directory=directory)
            Path(self.environment["SLURM_CONF"]).write_text(text + "\n".join(lines) + "\n")
            self._start_munge(stack)
            self._start_daemon(stack, None, "slurmctld", "-D")
            for name in self.node_names:
                self._start_daemon(stack, name, "slurmd", "-D", "-N", name)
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
            [*self._get_command_prefix(None), *command],
            env=os.environ | self.environment, text=True, timeout=TIMEOUT_SECONDS,
        )

    def wait_until_idle(self):
        """Waits until every node has registered and runs no job."""
        command = ["sinfo", "--noheader", "--Node", "--format", "%t"]
        wait_until(lambda: self.run_client(*command).split().count("idle") == len(self.node_names),
                   TIMEOUT_SECONDS, poll_seconds=0.1)

    def remove_node(self, name):
        """Marks the node as down, as Slurm does when it stops responding."""
        self.run_client("scontrol", "update", f"NodeName={name}", "State=DOWN", "Reason=test")
        self.node_names.remove(name)

    def _create_hosts(self, stack):
        """Returns the lines of slurm.conf that give the daemons' addresses."""
        return [
            f"SlurmctldHost={socket.gethostname().split('.')[0]}(127.0.0.1)",
            f"SlurmctldPort={stack.enter_context(reserve_port())}",
            *(f"NodeName={name} NodeAddr=127.0.0.1 Port={stack.enter_context(reserve_port())} "
              f"CPUs={CPUS_PER_NODE}" for name in self.node_names),
        ]

    def _get_command_prefix(self, node_name):
        """A `node_name` of None is the controller's host."""
        return []

    def _start_munge(self, stack):
        key_path = self._directory / "munge.key"
        key_path.touch(0o600)
        key_path.write_bytes(os.urandom(128))
        socket_path = self._directory / "munge.socket"
        self._start_daemon(
            stack,
            None,
            "munged",
            "--foreground",
            "--origin=127.0.0.1",
            f"--key-file={key_path}",
            f"--socket={socket_path}",
            f"--pid-file={self._directory}/munge.pid",
            f"--seed-file={self._directory}/munge.seed",
        )
        wait_until(socket_path.exists)

    def _start_daemon(self, stack, node_name, program, *arguments):
        command = [*self._get_command_prefix(node_name), f"/usr/sbin/{program}", *arguments]
        process = subprocess.Popen(command, env=os.environ | self.environment, cwd=self._directory)
        stack.callback(process.wait)
        stack.callback(process.kill)


class IsolatedSlurmCluster(SlurmCluster):
    """A cluster whose nodes and controller are each a `Host`, joined by `eth0`. It needs root.

    Jobs run as `user`, with `mayfly` on PATH, in `shared_directory`. That directory has the same
    path on every node and in the test. Each node has its own /tmp, and its own disk at /media.
    On the nodes, `repository_directory` shows the source tree. `ProctrackType="proctrack/cgroup"`
    needs the freezer hierarchy of cgroup v1.
    """

    user = pwd.getpwnam("nobody")

    def __init__(self, node_count, **settings):
        super().__init__(node_count, **settings)
        self.hosts = {}  # By node name.

    def __exit__(self, *exception_info):
        with self._stack:
            for host in [self._controller, *self.hosts.values()]:
                host.power_off()
            for path in sorted(self.shared_directory.glob("slurm-*.out")):
                print(f"== {path.name}\n{path.read_text(errors='backslashreplace')}")

    def get_user_prefix(self, node_name=None, environment=()):
        """Returns a command prefix for `user` on a node, by default on the controller's host."""
        variables = self.environment | {
            "HOME": self.shared_directory,
            "PATH": f"{self._directory}/build/bin:{os.defpath}",
        } | dict(environment)
        return [
            *self._get_command_prefix(node_name), "setpriv", f"--reuid={self.user.pw_uid}",
            f"--regid={self.user.pw_gid}", "--clear-groups", "env", "--ignore-environment",
            *(f"{name}={value}" for name, value in variables.items()),
        ]

    def run_as_user(self, *command, node_name=None, environment=(), check=True, **options):
        """Returns a CompletedProcess with `stdout` as text."""
        return subprocess.run(
            [*self.get_user_prefix(node_name, environment), *command], check=check, text=True,
            **{"stdout": subprocess.PIPE, "timeout": JOB_TIMEOUT_SECONDS} | options)

    def submit_job(self, *arguments, script=None, environment=()):
        """Runs sbatch. `script` is the text of a bash script, unless `arguments` name a file."""
        result = self.run_as_user(
            "sbatch", "--parsable", "--open-mode=append", *arguments, environment=environment,
            input="" if script is None else f"#!/bin/bash\n{script}\n")
        return SlurmJob(self, int(result.stdout))

    def power_off_node(self, name):
        """Kills all processes of the node without a packet to the others. Slurm notices that
        after SlurmdTimeout, or at once with `remove_node`."""
        self.isolate_node(name)
        self.hosts[name].power_off()

    def pause_node(self, name):
        """Stops all processes of the node. Its kernel still acknowledges TCP segments."""
        self.hosts[name].pause()

    def resume_node(self, name):
        self.hosts[name].resume()

    def isolate_node(self, name):
        self._network.isolate_nodes([list(self.hosts).index(name)])

    def heal_partitions(self):
        self._network.heal_partitions()
        for name, host in self.hosts.items():
            if not host.is_running():
                self.isolate_node(name)

    def find_leftovers(self):
        """Returns the processes, mounts and disk files of stores on the running nodes."""
        leftovers = []
        for name, host in self.hosts.items():
            if host.is_running():
                mounts = self._list_mounts(name) - self._inherited_mounts[name]
                items = [*host.find_processes().values(), *mounts]
                leftovers += [(name, item) for item in items if re.search(r"\bmayfly", item)]
                leftovers += [(name, path) for path in host.get_external_path("/media").iterdir()]
        return leftovers

    def _create_hosts(self, stack):
        self.shared_directory = self._create_user_directory("shared")
        self.repository_directory = self._create_user_directory("repository")
        names = [*self.node_names, "controller"]
        hosts_path = self._directory / "hosts"
        hosts_path.write_text("127.0.0.1 localhost\n" + "".join(
            f"{get_address(index)} {name}\n" for index, name in enumerate(names)))
        # `user` may have no access to the parents of the source and build trees.
        bind_mounts = {
            self.repository_directory: REPOSITORY_DIRECTORY,
            self._create_user_directory("build"): BIN_DIRECTORY.parent,
            Path("/etc/hosts"): hosts_path,
        }
        self._network = stack.enter_context(contextlib.closing(Network(len(names))))
        for name, namespace in zip(names, self._network.namespaces):
            disk_mount = {Path("/media"): self._create_user_directory(f"disk-{name}")}
            cgroup_mount = self._create_freezer_mount(stack)
            self.hosts[name] = Host(name, namespace, bind_mounts | disk_mount | cgroup_mount)
            stack.callback(self.hosts[name].power_off)
        self._controller = self.hosts.pop("controller")
        self._inherited_mounts = {name: self._list_mounts(name) for name in self.hosts}
        return ["SlurmctldHost=controller",
                *(f"NodeName={name} CPUs={CPUS_PER_NODE}" for name in self.node_names)]

    def _list_mounts(self, node_name):
        return set(self.run_as_user("cat", "/proc/mounts", node_name=node_name).stdout.splitlines())

    def _create_freezer_mount(self, stack):
        """Returns the bind mount that gives a host its own part of the freezer hierarchy."""
        if self._settings["ProctrackType"] != "proctrack/cgroup":
            return {}
        mount_point = self._directory / "cgroup/freezer"
        mount_point.mkdir(parents=True, exist_ok=True)
        (self._directory / "cgroup.conf").write_text(
            f"CgroupPlugin=cgroup/v1\nCgroupMountpoint={mount_point.parent}\n")
        cgroup = Path(tempfile.mkdtemp(prefix="mayfly-", dir=FREEZER_DIRECTORY))
        stack.callback(remove_cgroup_tree, cgroup)
        return {mount_point: cgroup}

    def _create_user_directory(self, name):
        path = self._directory / name
        path.mkdir()
        os.chown(path, self.user.pw_uid, self.user.pw_gid)
        return path

    def _get_command_prefix(self, node_name):
        host = self._controller if node_name is None else self.hosts[node_name]
        return host.get_command_prefix(self.shared_directory)


class SlurmJob:
    """A batch job of an `IsolatedSlurmCluster`."""

    ACTIVE_STATES = {"PENDING", "CONFIGURING", "RUNNING", "COMPLETING", "REQUEUED", "SUSPENDED"}

    def __init__(self, cluster, job_id):
        self._cluster = cluster
        self.id = job_id

    def get_field(self, name):
        """Returns a field of `scontrol show job`, such as JobState, ExitCode or BatchHost."""
        text = self._cluster.run_client("scontrol", "show", "job", str(self.id))
        return re.search(rf"(?<!\S){name}=(\S*)", text)[1]

    def read_output(self):
        path = self._cluster.shared_directory / f"slurm-{self.id}.out"
        return path.read_text(errors="backslashreplace") if path.exists() else ""

    def wait_for_output(self, text, count=1, timeout_seconds=JOB_TIMEOUT_SECONDS):
        """Waits until the output has `text` `count` times. Fails if the job ends first."""

        def has_output():
            is_active = self.is_active()
            is_found = self.read_output().count(text) >= count
            assert is_found or is_active, f"job {self.id} has ended without the output {text!r}"
            return is_found

        wait_until(has_output, timeout_seconds, poll_seconds=0.1)

    def is_active(self):
        return self.get_field("JobState") in self.ACTIVE_STATES

    def wait_for_end(self, timeout_seconds=JOB_TIMEOUT_SECONDS):
        """Returns the final state, such as COMPLETED, FAILED, CANCELLED or NODE_FAIL."""
        wait_until(lambda: not self.is_active(), timeout_seconds, poll_seconds=0.2)
        return self.get_field("JobState")

    def cancel(self, *options):
        self._cluster.run_client("scancel", *options, str(self.id))

    def requeue(self):
        self._cluster.run_client("scontrol", "requeue", str(self.id))
