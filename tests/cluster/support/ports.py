"""TCP ports for servers that must be given a port number."""

import contextlib
import socket


@contextlib.contextmanager
def reserve_port():
    """Yields a port that the kernel assigns to no other socket. A server needs SO_REUSEADDR."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("", 0))
        yield reservation.getsockname()[1]
