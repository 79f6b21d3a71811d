"""Processes of one node that create the same name at once."""

import os
import threading

import pytest

from support.expected_failures import require_success
from support.posix import open_descriptor, run_in_parallel

OPENER_COUNT = 4


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="another lookup invalidates the kernel's entry during the CREATE")
def test_descriptor_of_a_concurrent_create_shows_its_path(start_store):
    with require_success():
        mount = start_store(2).mounts[0].resolve()
    barrier = threading.Barrier(OPENER_COUNT)
    paths = [str(mount / str(index)) for index in range(300)]

    def read_descriptor_link(path):
        barrier.wait(120)
        with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor:
            return os.readlink(f"/proc/self/fd/{descriptor}")

    for path in paths:
        assert run_in_parallel(read_descriptor_link, [path] * OPENER_COUNT) == [path] * OPENER_COUNT
