"""A damaged file fails the job. It is unreadable only if it lacks an accepted `write`."""

import errno
import os
import sys

import botocore.exceptions
import pytest

from support.client import read_file, write_file
from support.posix import MIB, expect_errno, map_file
from support.s3 import create_client
from support.system import BIN_DIRECTORY

pytest_plugins = ["application_fixtures"]

# Stores into a mapping while the store is full, and ignores the error.
DAMAGE_FILE = """
import contextlib, mmap, os, sys
with open(sys.argv[1], "r+b") as file:
    mapping = mmap.mmap(file.fileno(), 0)
with contextlib.suppress(OSError), open(sys.argv[1] + ".filler", "wb", buffering=0) as filler:
    while True:
        filler.write(bytes(1 << 20))
mapping[4:] = b"x" * (len(mapping) - 4)
with contextlib.suppress(OSError):
    mapping.flush()
mapping.close()
os.unlink(sys.argv[1] + ".filler")
"""
# The same with a `write` that --write-behind accepts.
LOSE_WRITE = """
import contextlib, os, sys
with contextlib.suppress(OSError), open(sys.argv[1], "r+b", buffering=0) as file:
    with contextlib.suppress(OSError), open(sys.argv[1] + ".filler", "wb", buffering=0) as filler:
        while True:
            filler.write(bytes(1 << 20))
    file.write(b"x" * os.path.getsize(sys.argv[1]))
os.unlink(sys.argv[1] + ".filler")
"""
# Stores into a mapping until `close` fails. A later page fault would be a read of the damaged file.
HANDLE_CLOSE_ERROR = """
import contextlib, mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
mapping = mmap.mmap(descriptor, 0)
with contextlib.suppress(OSError), open(sys.argv[1] + ".filler", "wb", buffering=0) as filler:
    while True:
        filler.write(bytes(1 << 20))
with contextlib.suppress(OSError):
    while mapping.tell() < len(mapping):
        mapping.write(b"x" * (1 << 20))
        os.close(os.dup(descriptor))
    sys.exit("close returned no error")
mapping.close()
os.unlink(sys.argv[1] + ".filler")
"""
SIZE = 48 * MIB

mappings = []


def map_first_page(path):
    mappings.append(map_file(path))
    assert mappings[-1][:4] == b"head"


def copy_mapped_byte():
    """Makes the kernel read the mapping, which gives EFAULT where a process would get SIGBUS."""
    os.write(os.pipe()[1], memoryview(mappings[-1])[:1])


@pytest.fixture
def store_options():
    return ["--disk", "0"]


@pytest.mark.parametrize("client_layout", ["mixed"])
def test_failed_writeback_leaves_the_acknowledged_bytes_readable(clients):
    clients[0].call(write_file, "file", b"head")
    clients[0].call(os.truncate, "file", SIZE)
    readers = [(client, client.call(os.open, "file", os.O_RDONLY)) for client in clients]
    clients[1].run_shell('"$1" -c "$2" file', sys.executable, DAMAGE_FILE)
    for client, reader in readers:
        assert client.call(os.pread, reader, 4, 0) == b"head"
        assert client.call(read_file, "file", 0, 4) == b"head"


@pytest.mark.parametrize("store_options", [["--disk", "0", "--write-behind"]])
@pytest.mark.parametrize("client_layout", ["mixed"])
def test_lost_write_fails_every_read_until_the_file_is_emptied(application_store, clients):
    path = "bucket/file"
    clients[0].call(os.mkdir, "bucket")
    clients[0].call(write_file, path, b"head")
    clients[0].call(os.truncate, path, SIZE)
    readers = [(client, client.call(os.open, path, os.O_RDONLY)) for client in clients]
    readers.append((clients[2], clients[2].call(os.open, path, os.O_RDWR)))
    clients[2].call(map_first_page, path)
    for client, reader in readers * 3:  # The repetitions fill the caches.
        assert client.call(os.pread, reader, 4, 0) == b"head"
    clients[1].run_shell('"$1" -c "$2" "$3"', sys.executable, LOSE_WRITE, path)

    for client, reader in readers:
        with expect_errno(errno.EIO):
            client.call(os.pread, reader, 4, 0)
        for flags in (os.O_RDONLY, os.O_RDWR):
            with expect_errno(errno.EIO):
                client.call(os.open, path, flags)
        assert client.call(os.path.getsize, path) == SIZE
    with expect_errno(errno.EFAULT):
        clients[2].call(copy_mapped_byte)
    with pytest.raises(botocore.exceptions.ClientError, match="InternalError|ServiceUnavailable"):
        create_client(application_store, 2).get_object(Bucket="bucket", Key="file")

    clients[2].call(write_file, path, b"new")
    for client, reader in readers:
        assert client.call(os.pread, reader, 4, 0) == client.call(read_file, path) == b"new"


@pytest.mark.parametrize("repair, expected_code", [("true", 125), (": >", 0), ("rm", 0)])
def test_damaged_file_fails_the_job(store, repair, expected_code):
    script = f'cd "$MAYFLY_ROOT"; truncate -s {SIZE} data; "$0" -c "$1" data; {repair} data'
    command = ["sh", "-ec", script, sys.executable, DAMAGE_FILE]
    result = store.run_job(3, "--disk", "0", "--", *command, expected_code=expected_code)
    assert ('damaged files including "/data"' in result.stderr) == (expected_code != 0)


def test_removed_file_fails_the_job_if_no_sync_has_returned_its_error(store):
    script = f'cd "$MAYFLY_ROOT"; truncate -s {SIZE} data; "$0" -c "$1" data; cksum data; rm data'
    command = ["sh", "-ec", script, sys.executable, DAMAGE_FILE.replace("mapping.flush()", "pass")]
    result = store.run_job(3, "--disk", "0", "--", *command, expected_code=125)
    assert "damaged files including inode" in result.stderr


@pytest.mark.parametrize("cleanup, expected_code", [
    ("rm data", 0), ("cksum data >&2; : > data", 125),
], ids=["removed", "read_and_emptied"])
def test_error_of_a_close_fails_the_job_only_after_a_read(store, cleanup, expected_code):
    script = f'cd "$MAYFLY_ROOT"; truncate -s {SIZE} data; "$0" -c "$1" data; {cleanup}; echo done'
    result = store.run_job(3, "--disk", "0", "--", "sh", "-ec", script, sys.executable,
                           HANDLE_CLOSE_ERROR, expected_code=expected_code)
    assert result.stdout == "done\n"


def test_removed_file_fails_the_job_after_a_crash_of_its_writers_node(store):
    script = f"""cd "${{MAYFLY_MOUNTS##*:}}"; truncate -s {SIZE} data; "$0" -c "$1" data
                 cd "$MAYFLY_ROOT"; kill -9 $("$2" status --json | "$0" -c "$3")
                 cksum data >&2; rm data; echo done"""
    print_pid = "import json, sys; print(json.load(sys.stdin)['nodes'][2]['pid'])"
    result = store.run_job(3, "--disk", "0", "--", "sh", "-ec", script, sys.executable,
                           DAMAGE_FILE.replace("mapping.flush()", "pass"),
                           BIN_DIRECTORY / "mayfly", print_pid, expected_code=None)
    assert result.stdout == "done\n"
    assert result.returncode == 125
