"""A stand-in for a whole machine, with its own processes, mounts and host name."""

import os
import signal
import subprocess
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

from .network import Namespace
from .polling import wait_until

# The process with PID 1. It reaps orphans, and exits when its standard input is closed.
# Arguments: the host name, and pairs of a source and a target to bind.
INIT_SCRIPT = r"""
set -e
hostname "$0"
# A private copy of another test's mount would keep that test's FUSE connection open.
findmnt --raw --noheadings --types fuse.mayfly --output TARGET | while read -r target; do
  umount --lazy --no-canonicalize --internal-only "$(printf %b "$target")" || true
done
while (($#)); do mount --bind "$1" "$2"; shift 2; done
for directory in /run /tmp /dev/shm; do mount --types tmpfs none $directory; done
# A machine without udev lacks Debian's default mode for /dev/fuse.
cp --archive /dev/fuse /run/fuse
chmod 0666 /run/fuse
mount --bind /run/fuse /dev/fuse
echo ready
read -r
"""


class Host:
    """Adds mount, UTS and PID namespaces to `network_namespace`. /tmp, /run and /dev/shm are
    private. `bind_mounts` maps targets to sources. All processes end with this process."""

    def __init__(self, name: str, network_namespace: Namespace,
                 bind_mounts: Mapping[Path, Path]) -> None:
        self.name = name
        self._network_namespace = network_namespace
        self._unshare = subprocess.Popen(
            [*network_namespace.get_command_prefix(), "unshare", "--mount", "--uts", "--pid",
             "--mount-proc", "--kill-child", "bash", "-c", INIT_SCRIPT, name,
             *(path for target, source in bind_mounts.items() for path in (source, target))],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
            start_new_session=True)
        assert self._unshare.stdout is not None
        if not self._unshare.stdout.readline():
            errors = self._unshare.communicate()[1].decode()
            raise RuntimeError(f"cannot create the namespaces of {name}: {errors}")
        pid = self._unshare.pid
        self._init_pid = int(Path(f"/proc/{pid}/task/{pid}/children").read_text())

    def get_command_prefix(self, working_directory: Path = Path("/")) -> list[str]:
        return ["nsenter", "--target", str(self._init_pid), "--net", "--mount", "--uts", "--pid",
                "env", f"--chdir={working_directory}"]

    def get_external_path(self, path: Path | str) -> Path:
        """Returns the path by which this process reaches the host's absolute `path`."""
        return Path(f"/proc/{self._init_pid}/root{path}")

    def is_running(self) -> bool:
        return self._unshare.poll() is None

    def find_processes(self) -> dict[int, str]:
        """Returns {pid: name}, with the PIDs of this process's namespace."""
        own_pids = {self._network_namespace.pid, self._unshare.pid, self._init_pid}
        namespace = os.readlink(f"/proc/{self._network_namespace.pid}/ns/net")
        processes = {}
        for pid in set(map(int, filter(str.isdigit, os.listdir("/proc")))) - own_pids:
            with suppress(OSError):
                if os.readlink(f"/proc/{pid}/ns/net") == namespace:
                    processes[pid] = Path(f"/proc/{pid}/comm").read_text().strip()
        return processes

    def pause(self) -> None:
        """Stops every process, including those that are forked meanwhile."""
        stopped_pids: set[int] = set()
        while pids := self.find_processes().keys() - stopped_pids:
            send_signal(pids, signal.SIGSTOP)
            stopped_pids |= pids

    def resume(self) -> None:
        # nsenter stops itself while its child is stopped, so it comes last.
        processes = self.find_processes()
        send_signal(sorted(processes, key=lambda pid: processes[pid] == "nsenter"), signal.SIGCONT)

    def power_off(self) -> None:
        """Kills every process. None of them observes the death of another."""
        def has_ended() -> bool:
            self.resume()  # The PID namespace ends only after nsenter has reaped its child.
            return not self.is_running()

        if self.is_running():
            self.pause()
            pids = [pid for pid, name in self.find_processes().items() if name != "nsenter"]
            send_signal([self._init_pid, *pids], signal.SIGKILL)
            wait_until(has_ended, f"the processes of {self.name} have ended")
            self._unshare.communicate()


def send_signal(pids: Iterable[int], signal_number: int) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal_number)
