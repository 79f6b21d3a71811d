"""The default network of a store whose hosts are network namespaces with several networks."""

import array
import contextlib
import fcntl
import os
import socket
import struct
import subprocess

import pytest

from support.client import Client

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/net/tun"),
                                reason="needs root and /dev/net/tun")

HOST_COUNT = 3
# Network N has the addresses 10.N.0.0/24. The host names are in network 1.
MEGABITS_BY_NETWORK = {1: 10_000, 2: 200_000, 3: 25_000}
TUNSETIFF, IFF_TAP, SIOCETHTOOL, ETHTOOL_SSET = 0x400454CA, 2, 0x8946, 2


def create_tap(name, megabits_per_second):
    """The link of the device is up until the process exits."""
    fcntl.ioctl(os.open("/dev/net/tun", os.O_RDWR), TUNSETIFF,
                struct.pack("16sH22x", name.encode(), IFF_TAP))
    speed_high, speed_low = divmod(megabits_per_second, 2**16)
    settings = array.array("B", struct.pack("I8xH14xH14x", ETHTOOL_SSET, speed_low, speed_high))
    with socket.socket() as control_socket:
        fcntl.ioctl(control_socket, SIOCETHTOOL,
                    struct.pack("16sP16x", name.encode(), settings.buffer_info()[0]))


def run_ip(host, *commands):
    subprocess.run(["nsenter", f"--target={host.call(os.getpid)}", "--net", "ip", "-batch", "-"],
                   input="\n".join(commands), text=True, check=True)


@pytest.fixture
def hosts(tmp_path):
    """Host 0 has the switches. An interface is a bridge, with the speed of its fastest port."""
    with contextlib.ExitStack() as stack:
        prefix = ("unshare", "--net", "--uts")
        clients = [stack.enter_context(Client(tmp_path, prefix)) for _ in range(HOST_COUNT)]
        for index, host in enumerate(clients):
            run_ip(host, "link set lo up")
            for network, speed in MEGABITS_BY_NETWORK.items():
                host.call(create_tap, f"tap{network}", speed)
                run_ip(host, f"link add name net{network} up type bridge",
                       f"link set tap{network} up master net{network}",
                       f"address add 10.{network}.0.{index + 1}/24 dev net{network}")
                if index > 0:
                    run_ip(clients[0], f"link add name port{network}{index} up master net{network} "
                           f"type veth peer name uplink{network} netns {host.call(os.getpid)}")
                    run_ip(host, f"link set uplink{network} up master net{network}")
        yield clients


@pytest.mark.parametrize(
    "last_host_commands, options, expected_network",
    [
        pytest.param([], [], 2, id="fastest"),
        pytest.param([], ["--interface", "net1"], 1, id="option"),
        pytest.param(["link delete net2"], [], 3, id="missing_on_one_host"),
        pytest.param(["link delete uplink2"], [], 3, id="same_subnet_but_disconnected"),
        pytest.param(["link delete net2", "link delete tap3"], [], 1, id="none_faster"),
    ],
)
def test_store_uses_the_fastest_common_network(hosts, store, tmp_path, last_host_commands, options,
                                               expected_network):
    run_ip(hosts[-1], *last_host_commands)
    pids = [host.call(os.getpid) for host in hosts]
    launcher = tmp_path / "launcher"
    launcher.write_text("".join(
        f'PMI_RANK={rank} nsenter --target={pid} --net "$@" &\n' for rank, pid in enumerate(pids)
    ) + "wait\n")
    store.command_prefix = ("nsenter", f"--target={pids[0]}", "--net", "--uts", "sh", "-c",
                            'hostname 10.1.0.1 && exec "$0" "$@"')
    try:
        store.start(HOST_COUNT, "--launcher-command", f"sh {launcher}", "--interface", "", *options)
        (store.mounts[0] / "file").write_text("data")
        assert (store.mounts[2] / "file").read_text() == "data"
        nodes = store.get_status()["nodes"]
        assert [node["data_address"].partition(":")[0] for node in nodes] == [
            f"10.{expected_network}.0.{index + 1}" for index in range(HOST_COUNT)]
    finally:
        store.run_cli("down")
        store.command_prefix = ()
