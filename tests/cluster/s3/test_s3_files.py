"""S3 requests for names and files that the mount has made or changed."""

import contextlib
import os
import subprocess

import pytest
from botocore.exceptions import BotoCoreError

from support.posix import open_descriptor
from support.s3 import (MIB, create_client, expect_error, get_error_code, read_object,
                        send_request)
from support.system import wait_until

pytest_plugins = ["s3_fixtures"]

LARGE_SIZE = 24 * MIB  # More than the readahead and the socket buffers of a download hold.
LONG_DIRECTORY = "/".join(["é" * 125] * 14)


def write_ends(path, byte):
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor:
        for offset in (0, LARGE_SIZE - 1):
            os.pwrite(descriptor, byte, offset)


def test_requests_leave_entries_that_are_no_objects(shared_store, s3_clients, bucket):
    directory = shared_store.mounts[1] / bucket
    (directory / "empty").mkdir()
    (directory / "link").symlink_to("target")
    os.mkfifo(directory / "fifo")
    for key in ("empty/", "fifo", "link"):
        s3_clients[0].delete_object(Bucket=bucket, Key=key)
    with expect_error("BucketNotEmpty"):
        s3_clients[0].delete_bucket(Bucket=bucket)
    assert sorted(os.listdir(directory)) == ["empty", "fifo", "link"]
    assert send_request(s3_clients[0], "PUT", f"/{bucket}/link", {"If-None-Match": "*"})[0] == 200


def test_bucket_that_was_a_marker_can_be_deleted(shared_store, s3_clients, bucket):
    s3_clients[0].put_object(Bucket=bucket, Key="marker/")
    moved = shared_store.mounts[0] / f"{bucket}-moved"
    (shared_store.mounts[0] / bucket / "marker").rename(moved)
    assert get_error_code(s3_clients[0].delete_bucket, Bucket=moved.name) is None
    assert not moved.exists()


def test_download_survives_deletion_of_another_hard_link(shared_store, s3_clients, bucket):
    directory = shared_store.mounts[0] / bucket
    s3_clients[0].put_object(Bucket=bucket, Key="k", Body=bytes(LARGE_SIZE))
    os.link(directory / "k", directory / "other")
    body = s3_clients[1].get_object(Bucket=bucket, Key="k")["Body"]
    s3_clients[2].delete_object(Bucket=bucket, Key="other")
    assert len(body.read()) == LARGE_SIZE


def test_long_paths_are_readable_and_fill_smaller_pages(shared_store, s3_clients, bucket):
    directory = shared_store.mounts[0] / bucket / LONG_DIRECTORY
    directory.mkdir(parents=True)
    keys = [f"{LONG_DIRECTORY}/{index:03}" for index in range(200)]
    for key in keys:
        (directory / key[-3:]).write_bytes(b"data")
    paginator = s3_clients[1].get_paginator("list_objects_v2")
    pages = [page["Contents"] for page in paginator.paginate(Bucket=bucket)]
    assert [line["Key"] for page in pages for line in page] == keys
    assert read_object(s3_clients[1], bucket, keys[0]) == b"data"
    assert max(map(len, pages)) < 100


def test_last_node_notices_writes_of_dead_node(start_store):
    store = start_store(2)
    client = create_client(store, 0)
    client.create_bucket(Bucket="bucket")
    write_ends(store.mounts[0] / "bucket/k", b"A")
    download = client.get_object(Bucket="bucket", Key="k")
    download["Body"].read(8 * MIB)
    with contextlib.suppress(OSError), \
            open_descriptor(store.mounts[1] / "bucket/k", os.O_WRONLY) as descriptor:
        for offset in (5 * MIB, LARGE_SIZE - 1):
            os.pwrite(descriptor, b"B", offset)
        store.kill_node(1)
    wait_until(lambda: store.get_node(1)["state"] != "ready")
    with pytest.raises(BotoCoreError):
        download["Body"].read()
    assert read_object(client, "bucket", "k", IfNoneMatch=download["ETag"])[-1:] == b"B"


def test_download_includes_deferred_writes_of_its_node(start_store):
    store = start_store(2, "--write-behind")
    client = create_client(store, 0)
    client.create_bucket(Bucket="bucket")
    for index in range(300):
        with open(store.mounts[0] / f"bucket/{index}", "wb", buffering=0) as file:
            for _ in range(4):
                file.write(bytes(MIB))
            assert len(send_request(client, "GET", f"/bucket/{index}")[1]) == 4 * MIB
        os.unlink(file.name)


@pytest.mark.parametrize("node_count, victim", [(3, "process"), (3, "node"), (2, "node")])
def test_download_outlasts_the_death_of_an_idle_writer(start_store, node_count, victim):
    store = start_store(node_count)
    client = create_client(store, 0)
    client.create_bucket(Bucket="bucket")
    path = store.mounts[1] / "bucket/k"
    write_ends(path, b"A")
    with subprocess.Popen(["sh", "-c", 'exec 3<> "$0"; echo; read line', path],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        writer.stdout.readline()
        body = client.get_object(Bucket="bucket", Key="k")["Body"]
        assert body.read(1) == b"A"
        if victim == "node":
            store.kill_node(1)
        writer.kill()
    assert body.read() == bytes(LARGE_SIZE - 2) + b"A"


@pytest.mark.parametrize("has_dead_writer", [False, True])
def test_download_fails_if_a_node_with_an_idle_descriptor_writes(shared_store, s3_clients, bucket,
                                                                 has_dead_writer):
    path = shared_store.mounts[0] / bucket / "k"
    write_ends(path, b"A")
    if has_dead_writer:
        subprocess.run(["sh", "-c", 'exec 3<> "$0"; kill -9 $$', path], timeout=60)
    with open_descriptor(path, os.O_RDWR):
        assert len(read_object(s3_clients[1], bucket, "k")) == LARGE_SIZE
        body = s3_clients[1].get_object(Bucket=bucket, Key="k")["Body"]
        assert body.read(1) == b"A"
        write_ends(path, b"B")
        with pytest.raises(BotoCoreError):
            body.read()
