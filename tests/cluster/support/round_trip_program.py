"""Delays its namespace's network by sys.argv[1] seconds, and prints the time of a TCP handshake."""

import socket
import subprocess
import sys
import time

from benchmarks.comparison.network_delay import start_network_delay

subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
start_network_delay(float(sys.argv[1]))
with socket.create_server(("127.0.0.1", 0)) as server:
    start_time = time.monotonic()
    socket.create_connection(server.getsockname()).close()
    print(time.monotonic() - start_time)
