"""Healthy nodes whose switch ports have queues of only a few milliseconds."""

import sys
import time

import pytest

from tools.fault_cluster.network import get_address
from tools.fault_cluster.recording import Recording

pytest_plugins = ["fault_fixtures"]

NODE_COUNT = 6
RECEIVER_RANK = 5
OBSERVATION_SECONDS = 30

# Sends 56 Mbit/s of UDP datagrams to the discard port of the address in argv[1].
SENDER_SCRIPT = """
import socket, sys, time
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
send_time = time.monotonic()
while True:
    for _ in range(7):
        sender.sendto(bytes(1000), (sys.argv[1], 9))
    send_time = max(send_time + 0.001, time.monotonic() - 0.01)
    time.sleep(max(0, send_time - time.monotonic()))
"""


def check_no_eviction(cluster):
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        assert cluster.read_evicted_ranks() == []
        time.sleep(0.5)


# journal/bugs/core-saturated-link-evicts.md
@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="the overflow of a short queue counts as a lossy link")
def test_foreign_traffic_evicts_nobody(start_cluster):
    cluster = start_cluster(node_count=NODE_COUNT, daemon_options=("--io-timeout=1h",))
    network = cluster.network
    Recording(cluster, ranks=[0, 1, 3, 4], workers_per_node=1).wait_for_progress()
    network.limit_switch_port(RECEIVER_RANK, megabits_per_second=50, queue_kib=20)
    cluster.nodes[2].start_application([*network.namespaces[2].get_command_prefix(), sys.executable,
                                        "-c", SENDER_SCRIPT, get_address(RECEIVER_RANK)])
    check_no_eviction(cluster)


# journal/bugs/core-common-loss-evicts.md
@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="one path can lose more than its references by chance")
def test_load_on_all_ports_evicts_nobody(start_cluster):
    cluster = start_cluster(node_count=8, daemon_options=("--io-timeout=1h",))
    for rank in cluster.get_live_ranks():
        cluster.network.limit_switch_port(rank, megabits_per_second=50, queue_kib=20)
    Recording(cluster, "bulk", workers_per_node=6)
    check_no_eviction(cluster)
