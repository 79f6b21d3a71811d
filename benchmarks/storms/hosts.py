"""Collective operations among the machines of a run."""

import json
import socket
import time
from collections.abc import Collection, Mapping
from contextlib import ExitStack
from io import BufferedRWPair
from typing import Any

# Detects a lost host. It exceeds the longest step between two collective operations.
TIMEOUT_SECONDS = 600.0
CONNECT_RETRY_SECONDS = 0.25

# Added to the port of --coordinator.
RENDEZVOUS_PORT_OFFSET = 1
BENCH_PORT_OFFSET = 2
RAW_TCP_PORT_OFFSET = 3
ARCHIVE_PORT_OFFSET = 4


def send_value(stream: BufferedRWPair, value: Any) -> None:
    stream.write(json.dumps(value).encode() + b"\n")
    stream.flush()


def receive_value(stream: BufferedRWPair) -> Any:
    line = stream.readline()
    if not line:
        raise ConnectionError("another host has ended its run")
    return json.loads(line)


def connect_with_retries(address: tuple[str, int]) -> socket.socket:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            return socket.create_connection(address, TIMEOUT_SECONDS)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(CONNECT_RETRY_SECONDS)


class Hosts:
    """Exchanges JSON values through host 0. All hosts must make the same calls in the same order.

    The connections are not authenticated. They carry addresses, measurements and logs.
    """

    def __init__(self, index: int, count: int, coordinator: tuple[str, int],
                 cleanup: ExitStack) -> None:
        self.index = index
        self.count = count
        self.surviving_indexes = list(range(count))
        self.coordinator = coordinator
        self.local_address = "127.0.0.1"  # At which the other hosts reach this one.
        self._cleanup = cleanup
        self._streams: dict[int, BufferedRWPair] = {}  # By the other end's host index.
        if index != 0:
            self._streams[0] = self._open_stream(connect_with_retries(coordinator))
            send_value(self._streams[0], index)
        elif count > 1:
            self._accept_hosts()

    def all_gather(self, value: Any) -> list[Any]:
        """Returns the values of all hosts, in the order of their indexes."""
        values = self.gather(value)
        if self.index != 0:
            return list(receive_value(self._streams[0]))
        for stream in self._streams.values():
            send_value(stream, values)
        return values

    def gather(self, value: Any) -> list[Any]:
        """As `all_gather` on host 0. The other hosts get an empty list, and do not wait."""
        if self.index != 0:
            send_value(self._streams[0], value)
            return []
        return [value, *(receive_value(stream) for _, stream in sorted(self._streams.items()))]

    def wait_for_all(self) -> None:
        self.exchange_values({})

    def exchange_values(self, values_by_destination: Mapping[int, Any]) -> list[Any]:
        """Returns the values that any host has addressed to this one."""
        outboxes = self.gather(list(values_by_destination.items()))
        if self.index != 0:
            return list(receive_value(self._streams[0]))
        inboxes: dict[int, list[Any]] = {index: [] for index in (0, *self._streams)}
        for outbox in outboxes:
            for destination, value in outbox:
                inboxes[destination].append(value)
        for index, stream in self._streams.items():
            send_value(stream, inboxes[index])
        return inboxes[0]

    def exclude_host(self, index: int) -> None:
        """Continues without host `index`, which is not 0 and makes no further call."""
        self._streams.pop(index, None)

    def exclude_lost_hosts(self, indexes: Collection[int]) -> None:
        """Collective among the survivors. Only host 0's `indexes` count."""
        for index in indexes if self.index == 0 else []:
            self.exclude_host(index)
        self.surviving_indexes = self.all_gather(self.index)

    def _accept_hosts(self) -> None:
        with socket.create_server(self.coordinator, backlog=self.count) as listener:
            listener.settimeout(TIMEOUT_SECONDS)
            while len(self._streams) < self.count - 1:
                stream = self._open_stream(listener.accept()[0])
                self._streams[receive_value(stream)] = stream

    def _open_stream(self, connection: socket.socket) -> BufferedRWPair:
        with connection:  # The stream keeps the descriptor open.
            connection.settimeout(TIMEOUT_SECONDS)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.local_address = connection.getsockname()[0]
            return self._cleanup.enter_context(connection.makefile("rwb"))
