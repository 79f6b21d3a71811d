"""Samples the cumulative counters of this host while a storm runs."""

import bisect
import fcntl
import os
import socket
import struct
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

SAMPLE_INTERVAL_SECONDS = 0.25
SIOCGIFADDR = 0x8915
Counters = dict[str, float]


def find_interface(address: str) -> str:
    with socket.socket() as probe:
        for _, name in socket.if_nameindex():
            with suppress(OSError):  # The interface has no IPv4 address.
                reply = fcntl.ioctl(probe, SIOCGIFADDR, struct.pack("256s", name.encode()))
                if socket.inet_ntoa(reply[20:24]) == address:
                    return name
    raise OSError(f"no network interface has the address {address}")


def read_machine_counters(interface: str) -> Counters:
    """Processor times are in ticks of all cores together."""
    user, nice, system, idle, iowait, irq, softirq, stolen = map(
        int, Path("/proc/stat").read_text().split(maxsplit=9)[1:9])
    traffic = next(line.partition(":")[2].split()
                   for line in Path("/proc/net/dev").read_text().splitlines()
                   if line.lstrip().startswith(f"{interface}:"))
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Tcp:"))
    return {"busy": user + nice + system + irq + softirq, "idle": idle + iowait, "stolen": stolen,
            "received": int(traffic[0]), "sent": int(traffic[8]),
            "retransmits": int(values[names.index("RetransSegs")]),
            "disk_ms": max((int(line.split()[12]) for line in
                            Path("/proc/diskstats").read_text().splitlines()), default=0)}


def read_descendant_ticks(pid: int, ticks: dict[int, tuple[bool, int]]) -> None:
    """Stores, by process id, whether each descendant is a worker, and its processor time."""
    with suppress(OSError):  # The process has exited.
        for child in map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()):
            with suppress(OSError):
                head, _, tail = Path(f"/proc/{child}/stat").read_text().rpartition(") ")
                ticks[child] = head.endswith("(mayfly-bench"), sum(map(int, tail.split()[11:13]))
            read_descendant_ticks(child, ticks)


class Samples:
    def __init__(self, interface: str) -> None:
        self.times: list[float] = []  # Of the wall clock, which hosts have in common.
        self._counters: list[Counters] = []
        self._interface = interface
        self._process_ticks: dict[int, tuple[bool, int]] = {}  # Also of exited processes.

    def add_sample(self) -> None:
        read_descendant_ticks(os.getpid(), self._process_ticks)
        counters = read_machine_counters(self._interface) | {"daemons": 0, "workers": 0}
        for is_worker, ticks in self._process_ticks.values():
            counters["workers" if is_worker else "daemons"] += ticks
        self.times.append(time.time())
        self._counters.append(counters)

    def get_increases(self, start_time: float, end_time: float) -> Counters:
        before, after = self._interpolate(start_time), self._interpolate(end_time)
        return {name: after[name] - before[name] for name in before}

    def _interpolate(self, instant: float) -> Counters:
        index = min(max(bisect.bisect(self.times, instant), 1), len(self.times) - 1)
        before, after = self._counters[index - 1:index + 1]
        weight = (instant - self.times[index - 1]) / (self.times[index] - self.times[index - 1])
        return {name: before[name] + (after[name] - before[name]) * weight for name in before}


@contextmanager
def sample_host(local_address: str) -> Iterator[Samples]:
    """Counts the traffic of the interface of `local_address`. Use the samples after the block."""
    samples = Samples(find_interface(local_address))
    has_ended = threading.Event()

    def add_samples() -> None:
        while not has_ended.wait(SAMPLE_INTERVAL_SECONDS):
            samples.add_sample()

    samples.add_sample()
    thread = threading.Thread(target=add_samples)
    thread.start()
    try:
        yield samples
    finally:
        has_ended.set()
        thread.join()
    samples.add_sample()
