"""Delays all IPv4 traffic of a private network namespace, on kernels without netem too.

Packets are routed to a TUN device, from which processes write them back after the delay.
"""

import collections
import contextlib
import fcntl
import os
import select
import struct
import time
from pathlib import Path
from typing import NoReturn

from .peers import run_command

DEVICE = "delay"
QUEUE_COUNT = 4
MAX_PACKET_BYTES = 65535
ROUTING_TABLE = 100
TUNSETIFF = 0x400454CA
IFF_TUN, IFF_MULTI_QUEUE, IFF_NO_PI = 0x1, 0x100, 0x1000


def open_queue() -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    flags = IFF_TUN | IFF_MULTI_QUEUE | IFF_NO_PI
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", DEVICE.encode(), flags))
    return descriptor


def relay_packets(descriptor: int, delay_seconds: float) -> NoReturn:
    packets: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        timeout = max(packets[0][0] - time.monotonic(), 0) if packets else None
        select.select([descriptor], [], [], timeout)
        with contextlib.suppress(BlockingIOError):
            packet = os.read(descriptor, MAX_PACKET_BYTES)
            packets.append((time.monotonic() + delay_seconds, packet))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, packets.popleft()[1])


def start_network_delay(round_trip_seconds: float) -> None:
    """The caller is the first process of private network and PID namespaces, as in peers.py."""
    if os.getpid() != 1:
        raise RuntimeError("start_network_delay needs namespaces of its own, but the pid is not 1")
    for _ in range(QUEUE_COUNT):
        descriptor = open_queue()
        if os.fork() == 0:
            relay_packets(descriptor, round_trip_seconds / 2)
    for name, value in {"accept_local": 1, "route_localnet": 1, "rp_filter": 0}.items():
        for device in ("all", DEVICE):
            Path("/proc/sys/net/ipv4/conf", device, name).write_text(str(value))
    run_command("ip", "link", "set", DEVICE, "up", "mtu", MAX_PACKET_BYTES, "txqueuelen", 30_000)
    run_command("ip", "route", "add", "default", "dev", DEVICE, "table", ROUTING_TABLE)
    run_command("ip", "address", "add", "198.19.0.1/32", "dev", DEVICE)
    # `iif lo` matches the packets that this namespace sends. Those from DEVICE are delivered.
    run_command("ip", "rule", "add", "priority", 1, "iif", "lo", "lookup", ROUTING_TABLE)
    run_command("ip", "rule", "add", "priority", 2, "lookup", "local")
    run_command("ip", "rule", "delete", "priority", 0)
