"""Starts the other file systems, each with two copies and one mount for each node.

The caller is the first process of private network, mount and PID namespaces, so its exit removes
the servers and their mounts.
"""

import shutil
import subprocess
from pathlib import Path

from tools.fault_cluster.polling import wait_until

from .settings import Settings

START_TIMEOUT_SECONDS = 60
GLUSTER_OPTIONS = {
    "client.event-threads": "4",
    "server.event-threads": "4",
    "cluster.lookup-optimize": "on",
    "performance.readdir-ahead": "on",
    "performance.parallel-readdir": "on",
}


def run_command(*arguments: object) -> str:
    """Returns the command's standard output."""
    command = [str(argument) for argument in arguments]
    return subprocess.check_output(command, text=True, timeout=START_TIMEOUT_SECONDS)


def start_server(*arguments: object) -> None:
    command = [str(argument) for argument in arguments]
    subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def wait_for_port(port: int) -> None:
    wait_until(lambda: run_command("ss", "-Hltn", f"sport = {port}") != "", f"port {port} listens")


def make_node_directories(settings: Settings, name: str) -> list[Path]:
    directories = [settings.scratch_directory / f"{name}{i}" for i in range(settings.node_count)]
    for directory in directories:
        directory.mkdir()
    return directories


def mount_tmpfs(directory: object) -> None:
    run_command("mount", "-t", "tmpfs", "tmpfs", directory)


def make_storage(settings: Settings) -> list[Path]:
    """Returns one storage directory for each server."""
    directories = make_node_directories(settings, "storage")
    if not settings.uses_disk:
        for directory in directories:
            mount_tmpfs(directory)
    return directories


def add_address(index: int) -> str:
    """Adds an address to the namespace's loopback interface. The peers refuse 127.0.0.0/8."""
    address = f"198.18.{index // 250}.{index % 250 + 1}"
    run_command("ip", "address", "add", f"{address}/32", "dev", "lo")
    return address


def start_tmpfs(settings: Settings) -> list[Path]:
    mount_tmpfs(settings.scratch_directory)
    return [settings.scratch_directory] * settings.node_count


def start_glusterfs(settings: Settings) -> list[Path]:
    groups = shutil.copytree("/var/lib/glusterd/groups", settings.scratch_directory / "groups")
    for directory in ("/var/lib/glusterd", "/var/log/glusterfs", "/run"):
        mount_tmpfs(directory)
    shutil.copytree(groups, "/var/lib/glusterd/groups")
    address = add_address(0)
    start_server("glusterd", "-N")
    wait_for_port(24007)

    volume = ("gluster", "--mode=script", "volume")
    bricks = [f"{address}:{directory}/brick" for directory in make_storage(settings)]
    run_command(*volume, "create", "job", "replica", 2, *bricks, "force")
    for group in ("metadata-cache", "nl-cache"):
        run_command(*volume, "set", "job", "group", group)
    run_command(*volume, "set", "job", *(word for pair in GLUSTER_OPTIONS.items() for word in pair))
    run_command(*volume, "start", "job")
    mounts = make_node_directories(settings, "mount")
    for mount in mounts:
        run_command("glusterfs", f"--volfile-server={address}", "--volfile-id=job", mount)
    return mounts


def start_moosefs_server(program: str, directory: Path, **options: object) -> None:
    options.update(WORKING_USER="root", WORKING_GROUP="root", DATA_PATH=directory, NICE_LEVEL=0,
                   DISABLE_OOM_KILLER=0)
    configuration = directory / "server.cfg"
    configuration.write_text("".join(f"{key} = {value}\n" for key, value in options.items()))
    start_server(program, "-f", "-c", configuration)


def start_moosefs(settings: Settings) -> list[Path]:
    master_address = add_address(0)
    master = settings.scratch_directory / "master"
    master.mkdir()
    mount_tmpfs(master)
    shutil.copy("/var/lib/mfs/metadata.mfs.empty", master / "metadata.mfs")
    (master / "exports.cfg").write_text("* / rw,alldirs,admin,maproot=0:0\n")
    start_moosefs_server("mfsmaster", master, EXPORTS_FILENAME=master / "exports.cfg")
    wait_for_port(9420)
    wait_for_port(9421)

    servers = make_node_directories(settings, "server")
    for index, (server, storage) in enumerate(zip(servers, make_storage(settings))):
        address = add_address(index + 1)
        (server / "disks.cfg").write_text(f"{storage}\n")
        start_moosefs_server("mfschunkserver", server, HDD_CONF_FILENAME=server / "disks.cfg",
                             MASTER_HOST=master_address, BIND_HOST=address,
                             CSSERV_LISTEN_HOST=address)
    mounts = make_node_directories(settings, "mount")
    for mount in mounts:
        start_server("mfsmount", "-f", "-H", master_address, mount)
    wait_until(lambda: all(mount.is_mount() for mount in mounts), "MooseFS is mounted")
    server_bytes = shutil.disk_usage(storage).free
    wait_until(lambda: shutil.disk_usage(mounts[0]).free > (len(servers) - 0.5) * server_bytes,
               "all chunk servers have registered")
    run_command("mfssetgoal", "-r", 2, mounts[0])
    run_command("mfssettrashtime", "-r", 0, mounts[0])
    return mounts


PEERS = {"glusterfs": start_glusterfs, "moosefs": start_moosefs, "tmpfs": start_tmpfs}
