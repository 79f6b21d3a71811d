"""The S3 endpoint with abandoned uploads, stalled clients, a full store and dead nodes."""

import os
import re
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from botocore.exceptions import ClientError

from support.s3 import (MIB, PART_SIZE, Upload, begin_put, create_client, expect_error, list_keys,
                        read_object)
from support.system import pause_process, wait_until

BUCKET = "bucket"


def connect_to_all_nodes(store):
    clients = [create_client(store, rank) for rank in range(len(store.mounts))]
    clients[0].create_bucket(Bucket=BUCKET)
    return clients


def get_used_bytes(store):
    return sum(node["memory_used_bytes"] + node["disk_used_bytes"]
               for node in store.get_status()["nodes"])


@pytest.mark.parametrize("kills_node", [False, True])
def test_interrupted_put_frees_its_space(start_store, kills_node):
    store = start_store(4)
    clients = connect_to_all_nodes(store)
    with begin_put(clients[1], BUCKET, "k", 100 * MIB, os.urandom(50 * MIB)):
        wait_until(lambda: get_used_bytes(store) >= 100 * MIB)
        if kills_node:
            store.kill_node(1)
    wait_until(lambda: get_used_bytes(store) < 10 * MIB)
    assert list_keys(clients[0], BUCKET) == ([], [])


@pytest.mark.parametrize("deletes_bucket", [False, True])
def test_aborted_upload_frees_its_space(start_store, deletes_bucket):
    store = start_store(3)
    clients = connect_to_all_nodes(store)
    upload = Upload(clients[0], BUCKET, "k")
    upload.add_part(clients[1], 1, os.urandom(20 * MIB))
    assert get_used_bytes(store) >= 40 * MIB
    if deletes_bucket:
        clients[2].delete_bucket(Bucket=BUCKET)
    else:
        clients[2].abort_multipart_upload(**upload.arguments)
    wait_until(lambda: get_used_bytes(store) < 10 * MIB)


def test_acknowledged_parts_survive_their_node(start_store):
    store = start_store(4)
    clients = connect_to_all_nodes(store)
    data = os.urandom(PART_SIZE)
    upload = Upload(clients[0], BUCKET, "k", ContentType="text/plain")
    upload.add_part(clients[0], 1, data)
    store.kill_node(0)
    upload.add_part(clients[1], 2, b"end")
    upload.complete_upload(clients[2])
    assert read_object(clients[3], BUCKET, "k") == data + b"end"
    assert clients[3].head_object(Bucket=BUCKET, Key="k")["ContentType"] == "text/plain"
    assert clients[1].meta.endpoint_url in store.run_cli("s3-env").stdout


def test_unreachable_data_is_a_server_error(start_store):
    store = start_store(5, "--io-timeout", "2s")
    clients = connect_to_all_nodes(store)
    keys = [str(index) for index in range(200)]
    for key in keys:
        clients[1].put_object(Bucket=BUCKET, Key=key, Body=key)
    pids = [store.get_node(rank)["pid"] for rank in (3, 4)]

    def read_status(key):
        try:
            assert read_object(clients[0], BUCKET, key) == key.encode()
        except ClientError as error:
            return error.response["ResponseMetadata"]["HTTPStatusCode"]
        return 200

    with pause_process(*pids), ThreadPoolExecutor(64) as pool:
        assert set(pool.map(read_status, keys)) - {200} == {503}
        with expect_error("ServiceUnavailable"):
            list_keys(clients[0], BUCKET)
    store.wait_until_protected(5)
    assert list_keys(clients[0], BUCKET) == (sorted(keys), [])


def test_full_store_refuses_a_put_and_recovers(start_store):
    store = start_store(3, "--memory", "64M", "--disk", "0")
    client = connect_to_all_nodes(store)[0]
    client.put_object(Bucket=BUCKET, Key="k", Body=b"old")
    with expect_error("InsufficientStorage"):
        client.put_object(Bucket=BUCKET, Key="k", Body=os.urandom(MIB) * 100)
    assert read_object(client, BUCKET, "k") == b"old"
    wait_until(lambda: get_used_bytes(store) < 5 * MIB)
    client.put_object(Bucket=BUCKET, Key="k", Body=os.urandom(MIB))


def test_stalled_clients_neither_block_others_nor_exceed_the_memory_limit(start_store):
    store = start_store(3, "--memory", "64M")
    client = connect_to_all_nodes(store)[0]
    data = os.urandom(MIB) * 128
    client.put_object(Bucket=BUCKET, Key="large", Body=data)
    with ExitStack() as stack:
        for index in range(30):
            stack.enter_context(begin_put(client, BUCKET, str(index), 2 * MIB, b"stalled"))
            body = client.get_object(Bucket=BUCKET, Key="large")["Body"]
            stack.callback(body.close)
        assert (store.mounts[0] / BUCKET / "large").read_bytes() == data
        assert body.read() == data
    status = Path(f"/proc/{store.get_node(0)['pid']}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) * 1024 <= 64 * MIB


def test_excess_connections_are_refused_until_others_close(start_store):
    client = connect_to_all_nodes(start_store(2))[0]
    address = ("127.0.0.1", urlsplit(client.meta.endpoint_url).port)
    with ExitStack() as stack:
        connections = [stack.enter_context(socket.create_connection(address, timeout=60))
                       for _ in range(257)]
        assert connections[-1].recv(100).startswith(b"HTTP/1.1 503 ")
        assert list_keys(client, BUCKET) == ([], [])

    def is_garbage_answered():
        with socket.create_connection(address, timeout=60) as connection, suppress(ConnectionError):
            connection.sendall(b"garbage\r\n\r\n")
            return connection.recv(100).startswith(b"HTTP/1.1 400 ")

    wait_until(is_garbage_answered)
