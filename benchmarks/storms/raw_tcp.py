"""What the hosts' network carries from all to all, without the store."""

import itertools
import random
import selectors
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass

from .hosts import RAW_TCP_PORT_OFFSET, TIMEOUT_SECONDS, Hosts
from .report import report_measurement

MIB = 1 << 20
SMALL_MESSAGE_SIZE = 128
CONNECT_THREAD_COUNT = 64


@dataclass
class Link:
    """The connecting end sends requests, and the other answers each with one byte."""

    connection: socket.socket
    is_outgoing: bool
    unsent_byte_count: int = 0
    partial_request_size: int = 0


def connect_all_hosts(hosts: Hosts, segment_bytes: int, cleanup: ExitStack) -> list[Link]:
    """Opens a connection in each direction between any two hosts."""
    local_address = (hosts.local_address, hosts.coordinator[1] + RAW_TCP_PORT_OFFSET)
    with (socket.create_server(local_address, backlog=hosts.count) as listener,
          ThreadPoolExecutor(CONNECT_THREAD_COUNT) as pool):
        listener.settimeout(TIMEOUT_SECONDS)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, segment_bytes)
        addresses = hosts.all_gather(local_address)
        del addresses[hosts.index]
        random.shuffle(addresses)
        outgoing = pool.map(lambda address: socket.create_connection(address, TIMEOUT_SECONDS),
                            addresses)
        links = [Link(cleanup.enter_context(listener.accept()[0]), False) for _ in addresses]
        links += [Link(cleanup.enter_context(connection), True) for connection in outgoing]
    for link in links:
        link.connection.setblocking(False)
        link.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return links


class RequestLoop:
    """Keeps a number of requests in flight to the peers in turn, and answers theirs."""

    def __init__(self, links: list[Link], request_size: int,
                 selector: selectors.BaseSelector) -> None:
        self.reply_count = 0
        self.pending_count = 0
        self._request_size = request_size
        self._peers = itertools.cycle([link for link in links if link.is_outgoing])
        self._buffer = memoryview(bytearray(MIB))
        self._selector = selector
        for link in links:
            selector.register(link.connection, selectors.EVENT_READ, link)

    def process_events(self, concurrency: int) -> None:
        while self.pending_count < concurrency:
            self.pending_count += 1
            self._send_bytes(next(self._peers), self._request_size)
        for key, events in self._selector.select(timeout=0.01):
            if events & selectors.EVENT_READ:
                self._receive_bytes(key.data)
            if events & selectors.EVENT_WRITE:
                self._send_bytes(key.data, 0)

    def _send_bytes(self, link: Link, new_byte_count: int) -> None:
        link.unsent_byte_count += new_byte_count
        with suppress(BlockingIOError):
            link.unsent_byte_count -= link.connection.send(self._buffer[:link.unsent_byte_count])
        events = selectors.EVENT_READ | (selectors.EVENT_WRITE if link.unsent_byte_count else 0)
        self._selector.modify(link.connection, events, link)

    def _receive_bytes(self, link: Link) -> None:
        byte_count = link.connection.recv_into(self._buffer)
        if byte_count == 0:
            raise ConnectionError("another host has closed its raw TCP connection")
        if link.is_outgoing:
            self.reply_count += byte_count
            self.pending_count -= byte_count
            return
        request_count, link.partial_request_size = divmod(link.partial_request_size + byte_count,
                                                          self._request_size)
        if request_count:
            self._send_bytes(link, request_count)


def measure_request_rate(hosts: Hosts, links: list[Link], request_size: int, concurrency: int,
                         duration_seconds: float) -> float:
    """Returns the requests a second that all hosts together complete."""
    with selectors.DefaultSelector() as selector, ThreadPoolExecutor(1) as pool:
        loop = RequestLoop(links, request_size, selector)
        hosts.wait_for_all()
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            loop.process_events(concurrency)
        reply_count = loop.reply_count
        while loop.pending_count:
            loop.process_events(0)
        reply_counts = pool.submit(hosts.all_gather, reply_count)
        while not reply_counts.done():  # Other hosts still await replies from this one.
            loop.process_events(0)
    hosts.wait_for_all()
    return float(sum(reply_counts.result()) / duration_seconds)


def measure_raw_tcp(hosts: Hosts, concurrency: int, duration_seconds: float,
                    segment_bytes: int) -> None:
    with ExitStack() as cleanup:
        hosts.wait_for_all()
        start_time = time.monotonic()
        links = connect_all_hosts(hosts, segment_bytes, cleanup)
        hosts.wait_for_all()
        connect_seconds = time.monotonic() - start_time
        small_rate, mib_rate = (
            measure_request_rate(hosts, links, size, concurrency, duration_seconds)
            for size in (SMALL_MESSAGE_SIZE, MIB))
    report_measurement(hosts, "raw-tcp", connect_seconds=connect_seconds,
                       round_trips_per_second=small_rate, mib_per_second=mib_rate)
