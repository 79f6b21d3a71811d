"""With --write-behind, `close` and `fsync` acknowledge the writes and report their errors."""

import errno
import os
import random
import signal

import pytest

from support.client import read_file
from support.posix import MIB, expect_errno

pytest_plugins = ["application_fixtures"]

pytestmark = [
    pytest.mark.sanitizer,
    pytest.mark.parametrize("client_layout", ["fuse", "preload"]),
    pytest.mark.parametrize("store_options", [["--write-behind", "--disk", "0"]], ids=["on"]),
]


def write_records(descriptor, contents, record_size):
    for offset in range(0, len(contents), record_size):
        os.write(descriptor, contents[offset:offset + record_size])


def write_until_error(descriptor):
    while True:
        os.write(descriptor, b"x" * MIB)


def test_synchronized_writes_survive_the_writers_node(application_store, clients):
    expected = random.Random(1).randbytes(9 * MIB)
    descriptor = clients[1].call(os.open, "file", os.O_WRONLY | os.O_CREAT)
    clients[1].call(write_records, descriptor, expected, 3901)
    clients[1].call(os.fsync, descriptor)
    os.kill(application_store.get_node(1)["pid"], signal.SIGKILL)
    assert clients[2].call(read_file, "file") == expected


def test_close_and_stage_out_report_a_refused_write(application_store, clients, tmp_path):
    descriptor = clients[0].call(os.open, "file", os.O_WRONLY | os.O_CREAT)
    for function in (write_until_error, os.fsync, os.close):
        with expect_errno(errno.ENOSPC):
            clients[0].call(function, descriptor)
    application_store.run_cli("stage-out", "/", tmp_path / "archive", expected_code=1)
    assert not (tmp_path / "archive/file").exists()
