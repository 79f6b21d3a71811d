"""What clients hold open stays within `--memory`, and blocks no other client."""

import errno
import http.client
import os
import re
import resource
import socket
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from support.client import Client
from support.posix import MIB
from support.s3 import create_client, get_environment
from support.system import PRELOAD_PREFIX, wait_until

MEMORY_BYTES = 64 * MIB
BUCKET = "bucket"
SLAB_SIZE = MIB // 16


@pytest.fixture
def small_store(start_store):
    """At its end, checks the peak resident memory of rank 0, and that the store has space."""
    store = start_store(3, "--memory", MEMORY_BYTES)
    (store.mounts[0] / BUCKET).mkdir()
    yield store
    status = Path(f"/proc/{store.get_node(0)['pid']}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) * 1024 <= MEMORY_BYTES


def raise_descriptor_limit():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def create_files(directory, count, name_length):
    names = [f"{index:0{name_length}}" for index in range(count)]
    for name in names:
        (directory / name).touch()
    return names


def test_thousands_of_open_listings_are_complete(small_store):
    raise_descriptor_limit()
    directory = small_store.mounts[0] / BUCKET
    names = create_files(directory, 1000, 100)
    with ExitStack() as stack:
        listings = [stack.enter_context(os.scandir(directory)) for _ in range(3000)]
        first_names = [next(listing).name for listing in listings]
        (small_store.mounts[2] / "output").write_bytes(bytes(10 * MIB))
        for first_name, listing in list(zip(first_names, listings))[::100]:
            assert sorted([first_name, *(entry.name for entry in listing)]) == names


def open_until_refused(directory):
    """Returns the descriptors and the errno."""
    raise_descriptor_limit()
    descriptors = []
    try:
        while True:
            descriptors.append(os.open(f"{directory}/{len(descriptors)}", os.O_RDWR | os.O_CREAT))
            os.write(descriptors[-1], b"x")
    except OSError as error:
        return descriptors, error.errno


@pytest.mark.parametrize("command_prefix", [(), PRELOAD_PREFIX], ids=["fuse", "preload"])
def test_open_files_beyond_the_limit_are_refused(small_store, command_prefix):
    directory = small_store.mounts[0] / BUCKET
    (directory / "input").write_bytes(bytes(MIB))
    with Client(directory, command_prefix=command_prefix) as client:
        # The second open of a file needs no handle in the daemon.
        readers = [client.call(os.open, "input", os.O_RDONLY) for _ in range(2)]
        descriptors, code = client.call(open_until_refused, str(directory))
        assert code == errno.ENFILE
        assert len(descriptors) > 3000
        assert "opening a file is refused" in small_store.read_logs()
        (small_store.mounts[2] / "output").write_bytes(bytes(10 * MIB))
        assert client.call(os.pread, descriptors[0], 2, 0) == b"x"
        assert client.call(os.pread, readers[1], 2, MIB - 2) == bytes(2)

    def can_list():
        with suppress(OSError):
            return os.listdir(directory)

    assert len(wait_until(can_list)) == len(descriptors) + 1


def send_request(environment, method, query, body_length=0, repetition_count=1):
    """Returns a socket on which the head of a request about the bucket has been sent."""
    request = AWSRequest(method, f"{environment['endpoint']}/{BUCKET}?{query}")
    credentials = Credentials(environment["access_key_id"], environment["secret_access_key"])
    S3SigV4QueryAuth(credentials, "s3", "us-east-1").add_auth(request)
    url = urlsplit(request.url)
    connection = socket.create_connection((url.hostname, url.port), timeout=120)
    head = (f"{method} {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\n"
            f"Content-Length: {body_length}\r\n\r\n")
    connection.sendall(head.encode() * repetition_count)
    return connection


def read_status(reader):
    """Reads one response, and returns its status."""
    status = int(reader.readline().split()[1])
    length = int(http.client.parse_headers(reader)["Content-Length"])
    assert len(reader.read(length)) == length
    return status


def test_stalled_request_bodies_block_no_listing(small_store):
    s3_client, environment = create_client(small_store, 0), get_environment(small_store, 0)
    body = b"<Delete><Object><Key>absent</Key></Object>" + b" " * MIB + b"</Delete>"
    with ExitStack() as stack:
        connections = []
        for _ in range(100):
            connections.append(stack.enter_context(
                send_request(environment, "POST", "delete=", len(body))))
            connections[-1].sendall(body[:-1])
        assert s3_client.list_objects_v2(Bucket=BUCKET)["KeyCount"] == 0
        for connection in connections:
            connection.sendall(body[-1:])
        statuses = [read_status(connection.makefile("rb")) for connection in connections]
    # A request that had blocked the listing until its timeout would have got 400.
    assert set(statuses) == {200, 503}


def test_stalled_reader_of_listings_blocks_no_other_listing(small_store):
    request_count = 30  # Their responses exceed the socket's buffers.
    s3_client, environment = create_client(small_store, 0), get_environment(small_store, 0)
    names = create_files(small_store.mounts[0] / BUCKET, 1000, 250)
    with send_request(environment, "GET", "list-type=2", 0, request_count) as connection:
        for _ in range(request_count):
            assert s3_client.list_objects_v2(Bucket=BUCKET)["KeyCount"] == len(names)
        # The connection would have been closed if it had blocked a listing until its timeout.
        reader = connection.makefile("rb")
        assert [read_status(reader) for _ in range(request_count)] == [200] * request_count


def read_slabs_and_get_shared_bytes(file_count, contents):
    for offset in [*range(0, len(contents), SLAB_SIZE)] * 2:
        for index in range(file_count):
            with open(str(index), "rb", buffering=0) as file:
                expected = contents[offset:offset + SLAB_SIZE]
                assert os.pread(file.fileno(), SLAB_SIZE, offset) == expected
    status = Path("/proc/self/status").read_text()
    return int(re.search(r"RssShmem:\s*(\d+) kB", status)[1]) * 1024


def test_block_cache_adds_little_to_the_resident_set_of_a_reader(start_store):
    store = start_store(2, "--memory", "16G", "--disk", "0")
    contents, file_count = os.urandom(2 * MIB), 100
    for index in range(file_count):
        (store.mounts[1] / str(index)).write_bytes(contents)
    with Client(store.mounts[0], PRELOAD_PREFIX) as reader:
        assert reader.call(read_slabs_and_get_shared_bytes, file_count, contents) < 140 * MIB
