"""Watches whose calls bypass the preload library."""

import contextlib
import ctypes
import os
import struct

EVENT_NAMES = {0x2: "modify", 0x8: "close_write", 0x40: "moved_from", 0x80: "moved_to",
               0x100: "create", 0x200: "delete", 0x800: "move_self"}
EVENT_MASK = sum(EVENT_NAMES)
EVENT_HEADER = struct.Struct("iIII")


def add_watch(path):
    """Returns the descriptor of a new inotify instance, and that of the watch."""
    libc = ctypes.CDLL("libc.so.6")
    instance = libc.inotify_init1(os.O_NONBLOCK)
    watch = libc.inotify_add_watch(instance, os.fsencode(path), EVENT_MASK)
    assert watch >= 0
    return instance, watch


def read_events(instance):
    events = []
    with contextlib.suppress(BlockingIOError):
        data = os.read(instance, 65536)
        while data:
            _, mask, _, length = EVENT_HEADER.unpack_from(data)
            name = data[EVENT_HEADER.size:][:length].rstrip(b"\0").decode()
            events.append(f"{EVENT_NAMES[mask & EVENT_MASK]} {name}".strip())
            data = data[EVENT_HEADER.size + length:]
    return events
