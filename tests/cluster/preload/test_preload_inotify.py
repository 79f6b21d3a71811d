"""Preloaded processes raise inotify events for a preloaded watcher on their node."""

import os
import signal
import time

import pytest

from support.client import Client, write_file
from support.inotify import add_watch, read_events
from support.system import PRELOAD_PREFIX, wait_until

pytestmark = pytest.mark.sanitizer


@pytest.fixture
def mount(start_store):
    """The mount of one node, with the empty directory "watched"."""
    directory = start_store(2).mounts[0]
    (directory / "watched").mkdir()
    return directory


@pytest.fixture
def watcher(mount):
    with Client(mount, PRELOAD_PREFIX) as client:
        yield client


@pytest.fixture
def writer(mount):
    with Client(mount, PRELOAD_PREFIX) as client:
        yield client


def change_directory_entries():
    write_file("watched/partial", b"data")
    os.rename("watched/partial", "outside")
    os.rename("outside", "watched/frame")
    write_file("watched/frame", b"more", "ab")
    os.unlink("watched/frame")
    os.mkdir("watched/child")
    os.rmdir("watched/child")


def test_changes_of_entries_raise_events(mount, watcher, writer, tmp_path):
    (tmp_path / "link").symlink_to(mount / "watched")
    instance, _ = watcher.call(add_watch, tmp_path / "link")
    writer.call(change_directory_entries)
    assert watcher.call(read_events, instance) == [
        "create partial", "modify partial", "close_write partial", "moved_from partial",
        "moved_to frame", "modify frame", "close_write frame", "delete frame", "create child",
        "delete child",
    ]


def test_descriptors_from_before_the_watch_raise_events(watcher, writer):
    written, resized, closed = (
        writer.call(os.open, f"watched/{name}", os.O_WRONLY | os.O_CREAT)
        for name in ["written", "resized", "closed"]
    )
    instance, _ = watcher.call(add_watch, "watched")
    for _ in range(2):
        writer.call(os.write, written, b"data")
        writer.call(os.ftruncate, resized, 7)
    writer.call(os.close, closed)
    assert watcher.call(read_events, instance) == [
        *["modify written", "modify resized"] * 2, "close_write closed"
    ]


def test_open_file_that_moves_into_the_directory_raises_events(watcher, writer):
    instance, _ = watcher.call(add_watch, "watched")
    descriptor = writer.call(os.open, "outside", os.O_WRONLY | os.O_CREAT)
    writer.call(os.rename, "outside", "watched/frame")
    writer.call(os.write, descriptor, b"data")
    writer.call(os.close, descriptor)
    assert watcher.call(read_events, instance) == [
        "moved_to frame", "modify frame", "close_write frame"
    ]


def test_watch_of_a_file_raises_events(watcher, writer):
    writer.call(write_file, "log", b"")
    instance, _ = watcher.call(add_watch, "log")
    writer.call(write_file, "log", b"line", "ab")
    writer.call(os.rename, "log", "log.1")
    assert watcher.call(read_events, instance) == ["modify", "close_write", "move_self"]


def test_open_file_raises_events_after_a_change_of_directory(watcher, writer):
    descriptor = writer.call(os.open, "watched/log", os.O_WRONLY | os.O_CREAT)
    writer.call(os.chdir, "/")
    instance, _ = watcher.call(add_watch, "watched")
    writer.call(os.write, descriptor, b"data")
    assert watcher.call(read_events, instance) == ["modify log"]


def continue_in_child(instance, output_path):
    """Returns the pid of a child that writes the first events of `instance` to `output_path`."""
    child = os.fork()
    if child == 0:
        while not (events := read_events(instance)):
            time.sleep(0.01)
        output_path.write_text(events[0])
        signal.pause()
    return child


def test_inherited_watch_outlasts_its_creator(watcher, writer, tmp_path):
    instance, _ = watcher.call(add_watch, "watched")
    output_path = tmp_path / "event"
    output_path.touch()
    child = watcher.call(continue_in_child, instance, output_path)
    try:
        watcher.kill_process()
        writer.call(os.mkdir, "watched/child")
        assert wait_until(output_path.read_text) == "create child"
    finally:
        os.kill(child, signal.SIGKILL)
