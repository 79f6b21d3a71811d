"""The kernel's NFS server and several clients with separate caches. For use in a guest only."""

import os
import subprocess
import time
from pathlib import Path

NFSD_DIRECTORY = Path("/proc/fs/nfsd")
# NFSEXP_INSECURE_PORT, NFSEXP_NOSUBTREECHECK and NFSEXP_FSID of <linux/nfsd/export.h>.
EXPORT_FLAGS = 0x2 | 0x400 | 0x2000
# Cached lookups and attributes never expire during a test, whatever the machine's speed.
MOUNT_OPTIONS = "vers=4.2,addr=127.0.0.1,clientaddr=127.0.0.1,nosharecache,actimeo=3600"

# Takes the place of srun: each task runs here, and sees its own NFS client at the common path.
SRUN_SCRIPT = """#!/bin/bash
for argument; do
  case $argument in
    --ntasks=*) task_count=${{argument#*=}} ;;
    --*) ;;
    *) break ;;
  esac
  shift
done
trap 'kill $(jobs -p)' TERM
for rank in $(seq 0 $((task_count - 1))); do
  SLURM_PROCID=$rank SLURM_NTASKS=$task_count unshare --mount --propagation unchanged \\
    sh -c 'mount --bind "$0" {archive} && exec "$@"' {directory}/client"$rank" "$@" &
done
until wait; do :; done
"""


def run_mount(*arguments):
    subprocess.run(["mount", "--internal-only", *arguments], check=True, timeout=120)


def start_server(export_directory):
    """Exports the directory to loopback. Fills the kernel's export caches as rpc.mountd would."""
    # The clients share one NFSv4 identity, so the server would not recall their delegations.
    Path("/proc/sys/fs/leases-enable").write_text("0")
    run_mount("--types", "nfsd", "none", NFSD_DIRECTORY)
    Path("/var/lib/nfs/v4recovery").mkdir(parents=True, exist_ok=True)
    (NFSD_DIRECTORY / "versions").write_text("-3 +4\n")
    (NFSD_DIRECTORY / "portlist").write_text("tcp 2049\n")
    (NFSD_DIRECTORY / "threads").write_text("8\n")
    (NFSD_DIRECTORY / "v4_end_grace").write_text("Y\n")
    expiry = int(time.time()) + 86400
    for cache, entry in [
        ("auth.unix.ip", f"nfsd 127.0.0.1 {expiry} test"),
        ("nfsd.export", f"test {export_directory} {expiry} {EXPORT_FLAGS} 65534 65534 0"),
        ("nfsd.fh", f"test 1 \\x00000000 {expiry} {export_directory}"),
    ]:
        Path(f"/proc/net/rpc/{cache}/channel").write_text(f"{entry}\n")


class NfsCluster:
    """One export, which stays mounted until the guest ends.

    `server` is the exported directory, and `clients` are its mounts. A store that was started after
    `attach_store` has `clients[rank]` at `archive` on each node. All other processes have
    `clients[0]` there.
    """

    def __init__(self, directory, client_count=3):
        self.directory = directory
        self.server = directory / "export"
        self.archive = directory / "archive"
        self.clients = [directory / f"client{index}" for index in range(client_count)]
        for path in [self.server, self.archive, *self.clients, directory / "bin"]:
            path.mkdir()
        start_server(self.server)
        for client in self.clients:
            run_mount("--types", "nfs4", "--options", MOUNT_OPTIONS, "127.0.0.1:/", client)
        run_mount("--bind", self.clients[0], self.archive)
        # Only the store's mounts must propagate from the nodes' mount namespaces.
        run_mount("--make-private", self.archive)
        run_mount("--make-shared", "/scratch")
        srun = directory / "bin/srun"
        srun.write_text(SRUN_SCRIPT.format(archive=self.archive, directory=directory))
        srun.chmod(0o755)

    def cache_lookups(self, directory, names):
        """Makes every client cache the attributes or the absence of each name and its ancestors."""
        for client in self.clients:
            for name in names:
                os.path.exists(client / directory / name)

    def attach_store(self, store):
        """Returns the options that make `store` start its nodes with their own clients."""
        store.environment["PATH"] = f"{self.directory}/bin:{os.environ['PATH']}"
        return ["--launcher", "slurm"]
