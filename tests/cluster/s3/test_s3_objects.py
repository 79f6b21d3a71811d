"""Buckets, objects and listings through boto3, across nodes and against the mount."""

import base64
import datetime
import hashlib
import io
import os
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import BotoCoreError, ClientError

from support.s3 import (MIB, begin_put, create_client, expect_error, list_keys, read_object,
                        send_request)

pytest_plugins = ["s3_fixtures"]
pytestmark = pytest.mark.sanitizer


@pytest.mark.parametrize("size", [0, 1, 16385, 9 * MIB + 3])
def test_object_and_its_metadata_reach_other_nodes_and_the_mount(shared_store, s3_clients, bucket,
                                                                 size):
    data = os.urandom(size)
    stored = {"ContentType": "image/tiff", "CacheControl": "no-cache", "Metadata": {"scan": "4  2"}}
    etag = s3_clients[0].put_object(Bucket=bucket, Key="raw/a b+é.tif", Body=data, **stored)["ETag"]
    assert etag == f'"{hashlib.md5(data).hexdigest()}"'
    head = s3_clients[1].head_object(Bucket=bucket, Key="raw/a b+é.tif")
    assert head.items() >= (stored | {"ETag": etag, "ContentLength": size}).items()
    assert read_object(s3_clients[2], bucket, "raw/a b+é.tif") == data
    assert (shared_store.mounts[1] / bucket / "raw/a b+é.tif").read_bytes() == data


def test_rename_keeps_the_metadata_and_a_write_drops_it(shared_store, s3_clients, bucket):
    response = s3_clients[0].put_object(Bucket=bucket, Key="a", Body=b"old", Metadata={"k": "v"})
    etags = [response["ETag"]]
    path = (shared_store.mounts[0] / bucket / "a").rename(shared_store.mounts[0] / bucket / "b")
    head = s3_clients[1].head_object(Bucket=bucket, Key="b")
    assert (head["ETag"], head["Metadata"]) == (etags[0], {"k": "v"})
    for data in (b"new", b"NEW"):
        with open(path, "r+b") as file:
            file.write(data)
        head = s3_clients[1].head_object(Bucket=bucket, Key="b")
        assert head["Metadata"] == {} and head["ETag"] not in etags
        assert read_object(s3_clients[2], bucket, "b", IfMatch=head["ETag"]) == data
        etags.append(head["ETag"])


def test_ranges_of_a_sparse_file(shared_store, s3_clients, bucket):
    data = bytes(5 * MIB) + b"middle" + bytes(100_000)
    with open(shared_store.mounts[0] / bucket / "sparse", "wb") as file:
        file.truncate(len(data))
        os.pwrite(file.fileno(), b"middle", 5 * MIB)
    for text, expected in {"0-": data, "-100003": data[-100_003:],
                           "5242879-5242881": b"\0mi", "5242885-99999999": data[5242885:]}.items():
        assert read_object(s3_clients[1], bucket, "sparse", Range=f"bytes={text}") == expected
    with expect_error("InvalidRange"):
        read_object(s3_clients[1], bucket, "sparse", Range=f"bytes={len(data)}-")


def test_download_survives_a_replacement_but_not_an_overwrite(shared_store, s3_clients, bucket):
    data = os.urandom(40 * MIB)  # More than the sockets and the readahead hold.
    s3_clients[0].put_object(Bucket=bucket, Key="k", Body=data)
    body = s3_clients[1].get_object(Bucket=bucket, Key="k")["Body"]
    s3_clients[0].put_object(Bucket=bucket, Key="k", Body=data[::-1])
    assert body.read() == data
    body = s3_clients[1].get_object(Bucket=bucket, Key="k")["Body"]
    with open(shared_store.mounts[2] / bucket / "k", "r+b") as file:
        file.write(b"changed")
    with pytest.raises(BotoCoreError):
        body.read()


def test_put_in_progress_is_invisible(shared_store, s3_clients, bucket):
    s3_clients[0].put_object(Bucket=bucket, Key="old", Body=b"old")
    with (begin_put(s3_clients[0], bucket, "new/key", 2 * MIB, bytes(MIB)),
          begin_put(s3_clients[0], bucket, "old", 20 * MIB + 1, bytes(20 * MIB)) as replacement):
        assert list_keys(s3_clients[1], bucket, Delimiter="/") == (["old"], [])
        assert [files for _, _, files in os.walk(shared_store.mounts[1] / bucket) if files] == [
            ["old"]]
        assert read_object(s3_clients[1], bucket, "old") == b"old"
        replacement.sendall(b"!")
        assert replacement.recv(4096).startswith(b"HTTP/1.1 200 ")
    assert read_object(s3_clients[1], bucket, "old") == bytes(20 * MIB) + b"!"


def test_conditional_reads(s3_clients, bucket):
    etag = s3_clients[0].put_object(Bucket=bucket, Key="k", Body=b"data")["ETag"]
    modified = s3_clients[0].head_object(Bucket=bucket, Key="k")["LastModified"]
    earlier = modified - datetime.timedelta(seconds=1)
    for options in ({"IfMatch": etag, "IfUnmodifiedSince": earlier}, {"IfNoneMatch": '"x"'},
                    {"IfModifiedSince": earlier}, {"IfUnmodifiedSince": modified}):
        assert read_object(s3_clients[1], bucket, "k", **options) == b"data"
    for code, options in [("304", {"IfNoneMatch": etag, "IfModifiedSince": earlier}),
                          ("304", {"IfModifiedSince": modified}),
                          ("PreconditionFailed", {"IfMatch": '"x"'}),
                          ("PreconditionFailed", {"IfUnmodifiedSince": earlier})]:
        with expect_error(code):
            read_object(s3_clients[1], bucket, "k", **options)


def test_not_modified_response_has_the_caching_headers(s3_clients, bucket):
    etag = s3_clients[0].put_object(Bucket=bucket, Key="k", CacheControl="max-age=5")["ETag"]
    with pytest.raises(ClientError, match="304") as raised:
        read_object(s3_clients[1], bucket, "k", IfNoneMatch=etag)
    assert raised.value.response["ResponseMetadata"]["HTTPHeaders"]["cache-control"] == "max-age=5"


def test_listing_names_the_owner_in_version_1_or_on_request(s3_clients, bucket):
    s3_clients[0].put_object(Bucket=bucket, Key="k")
    pages = [s3_clients[1].list_objects(Bucket=bucket),
             s3_clients[1].list_objects_v2(Bucket=bucket),
             s3_clients[1].list_objects_v2(Bucket=bucket, FetchOwner=True)]
    assert ["Owner" in page["Contents"][0] for page in pages] == [True, False, True]


def create_client_with_headers(store, rank, headers):
    """Each request gets the current `headers`. Debian's boto3 predates conditional writes."""
    client = create_client(store, rank)
    client.meta.events.register("before-call.s3",
                                lambda params, **_: params["headers"].update(headers))
    return client


def test_conditional_writes_and_deletes(shared_store, s3_clients, bucket):
    creator = create_client_with_headers(shared_store, 1, {"If-None-Match": "*"})
    etag = creator.put_object(Bucket=bucket, Key="k", Body=b"first")["ETag"]
    with expect_error("PreconditionFailed"):
        creator.put_object(Bucket=bucket, Key="k", Body=b"second")
    headers = {"If-Match": etag}
    updater = create_client_with_headers(shared_store, 2, headers)
    etag = updater.put_object(Bucket=bucket, Key="k", Body=b"third")["ETag"]
    with expect_error("PreconditionFailed"):
        updater.delete_object(Bucket=bucket, Key="k")
    assert read_object(s3_clients[0], bucket, "k") == b"third"
    headers["If-Match"] = etag
    updater.delete_object(Bucket=bucket, Key="k")
    with expect_error("NoSuchKey"):
        updater.put_object(Bucket=bucket, Key="k", Body=b"fourth")


def test_compare_and_swap_from_all_nodes_loses_no_increment(shared_store, s3_clients, bucket):
    s3_clients[0].put_object(Bucket=bucket, Key="counter", Body=b"0")
    headers = [{} for _ in range(6)]
    updaters = [create_client_with_headers(shared_store, index % 3, headers[index])
                for index in range(6)]

    def try_increment(index):
        current = s3_clients[index % 3].get_object(Bucket=bucket, Key="counter")
        headers[index]["If-Match"] = current["ETag"]
        try:
            updaters[index].put_object(Bucket=bucket, Key="counter",
                                       Body=str(int(current["Body"].read()) + 1))
        except ClientError as error:
            assert error.response["Error"]["Code"] == "PreconditionFailed"
            return False
        return True

    with ThreadPoolExecutor(6) as pool:
        count = sum(pool.map(lambda index: sum(try_increment(index) for _ in range(25)), range(6)))
    assert 25 <= count == int(read_object(s3_clients[0], bucket, "counter"))


def use_trailer(params, **_):
    """botocore does this by itself only over HTTPS."""
    params["context"]["checksum"]["request_algorithm"]["in"] = "trailer"


@pytest.mark.parametrize("algorithm", ["CRC32", "SHA1", "SHA256"])
@pytest.mark.parametrize("is_in_trailer", [False, True])
def test_checksum_is_verified_and_stored(shared_store, bucket, algorithm, is_in_trailer):
    client = create_client(shared_store, 0)
    if is_in_trailer:
        client.meta.events.register("before-call.s3.PutObject", use_trailer)
    data = os.urandom(3 * MIB + 1)
    digest = (zlib.crc32(data).to_bytes(4, "big") if algorithm == "CRC32"
              else hashlib.new(algorithm, data).digest())
    client.put_object(Bucket=bucket, Key="k", Body=io.BytesIO(data), ChecksumAlgorithm=algorithm)
    response = client.get_object(Bucket=bucket, Key="k", ChecksumMode="ENABLED")
    assert response[f"Checksum{algorithm}"] == base64.b64encode(digest).decode()
    assert "ContentEncoding" not in response
    assert response["Body"].read() == data


@pytest.mark.parametrize("code, options", [
    ("BadDigest", {"ContentMD5": base64.b64encode(bytes(16)).decode()}),
    ("BadDigest", {"ChecksumCRC32": "AAAAAA=="}),
    ("InvalidDigest", {"ContentMD5": "short"}),
    ("MetadataTooLarge", {"Metadata": {"k": "v" * 2048}}),
    ("NotImplemented", {"ServerSideEncryption": "AES256"}),
    ("NotImplemented", {"ACL": "public-read"}),
])
def test_refused_put_keeps_the_old_object(s3_clients, bucket, code, options):
    s3_clients[0].put_object(Bucket=bucket, Key="k", Body=b"old")
    with expect_error(code):
        s3_clients[0].put_object(Bucket=bucket, Key="k", Body=b"new" * MIB, **options)
    assert read_object(s3_clients[0], bucket, "k") == b"old"


def test_unknown_subresource_is_not_taken_for_the_object(s3_clients, bucket):
    s3_clients[0].put_object(Bucket=bucket, Key="k", Body=b"old")
    with expect_error("NotImplemented", "acl"):
        s3_clients[0].put_object_acl(Bucket=bucket, Key="k", ACL="private")
    with expect_error("NotImplemented", "tagging"):
        s3_clients[0].delete_object_tagging(Bucket=bucket, Key="k")
    assert read_object(s3_clients[0], bucket, "k") == b"old"


def test_key_that_cannot_be_a_path(s3_clients, bucket):
    for key in ("file", "directory/file"):
        s3_clients[0].put_object(Bucket=bucket, Key=key, Body=b"")
    for key in ("..", "a/../b", "a//b", "/a", "./a", "a\0b", "file/b", "directory"):
        with expect_error("InvalidArgument", "cannot be a path"):
            s3_clients[1].put_object(Bucket=bucket, Key=key, Body=b"data")
    for key in ("x" * 256, "x/" * 512 + "x"):
        with expect_error("KeyTooLongError"):
            s3_clients[1].put_object(Bucket=bucket, Key=key, Body=b"data")
    with expect_error("InvalidArgument", "cannot hold data"):
        s3_clients[1].put_object(Bucket=bucket, Key="marker/", Body=b"data")
    for key in ("directory", "directory/", "file/b"):
        with expect_error("NoSuchKey"):
            read_object(s3_clients[1], bucket, key)
    assert list_keys(s3_clients[2], bucket) == (["directory/file", "file"], [])


def test_other_keys_are_refused(shared_store, start_store):
    other_client = create_client(start_store(2), 0)
    with expect_error("InvalidAccessKeyId"):
        create_client(shared_store, 0, endpoint=other_client.meta.endpoint_url).list_buckets()
    with expect_error("SignatureDoesNotMatch"):
        create_client(shared_store, 0, secret_access_key="wrong").list_buckets()


def test_copy_keeps_or_replaces_the_metadata(s3_clients, bucket):
    data = os.urandom(5 * MIB)
    etag = s3_clients[0].put_object(Bucket=bucket, Key="a ?", Body=data,
                                    Metadata={"k": "v"})["ETag"]
    copy = {"Bucket": bucket, "Key": "d/b", "CopySource": {"Bucket": bucket, "Key": "a ?"}}
    for directive, expected in (("COPY", {"k": "v"}), ("REPLACE", {"n": "w"})):
        s3_clients[1].copy_object(**copy, MetadataDirective=directive, Metadata={"n": "w"})
        assert s3_clients[2].head_object(Bucket=bucket, Key="d/b")["Metadata"] == expected
        assert read_object(s3_clients[2], bucket, "d/b", IfMatch=etag) == data
    with expect_error("PreconditionFailed"):
        s3_clients[1].copy_object(**copy, CopySourceIfNoneMatch=etag)


@pytest.mark.parametrize("encoded_key, key", [("a+b", "a b"), ("a%20b", "a b"), ("a%2Bb", "a+b")])
def test_copy_source_is_form_encoded(shared_store, bucket, encoded_key, key):
    def set_copy_source(request, **_):
        request.headers.replace_header("x-amz-copy-source", f"{bucket}/{encoded_key}")

    client = create_client(shared_store, 0)
    client.meta.events.register("before-sign.s3.CopyObject", set_copy_source)
    for name in ("a b", "a+b"):
        client.put_object(Bucket=bucket, Key=name, Body=name)
    client.copy_object(Bucket=bucket, Key="copy", CopySource="replaced/replaced")
    assert read_object(client, bucket, "copy") == key.encode()


def test_each_name_of_a_file_is_an_object_and_a_fifo_is_none(shared_store, s3_clients, bucket):
    directory = shared_store.mounts[1] / bucket
    s3_clients[0].put_object(Bucket=bucket, Key="first", Body=b"old")
    for name in ("second", "third"):
        os.link(directory / "first", directory / name)
    os.mkfifo(directory / "fifo")
    assert list_keys(s3_clients[2], bucket) == (["first", "second", "third"], [])
    with expect_error("NoSuchKey"):
        read_object(s3_clients[2], bucket, "fifo")

    s3_clients[2].put_object(Bucket=bucket, Key="second", Body=b"new")
    assert (directory / "third").stat().st_nlink == 2
    s3_clients[2].delete_object(Bucket=bucket, Key="first")
    assert (directory / "third").stat().st_nlink == 1
    assert read_object(s3_clients[0], bucket, "second") == b"new"
    assert read_object(s3_clients[0], bucket, "third") == b"old"


def test_new_keys_leave_the_times_of_buckets_and_markers(s3_clients, bucket):
    def get_times():
        buckets = {line["Name"]: line for line in s3_clients[0].list_buckets()["Buckets"]}
        marker = s3_clients[0].list_objects_v2(Bucket=bucket)["Contents"][0]
        return buckets[bucket]["CreationDate"], marker["Key"], marker["LastModified"]

    s3_clients[0].put_object(Bucket=bucket, Key="directory/")
    expected = get_times()
    time.sleep(1)  # S3 has times in whole seconds.
    for key in ("directory/key", "key"):
        s3_clients[0].put_object(Bucket=bucket, Key=key)
    assert get_times() == expected


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
def test_pages_are_sorted_by_key(s3_clients, bucket, operation):
    keys = sorted(["a-b", "a.txt", "a/", "a/b", "a/c/d", "a0", "b &<\r\x01%2F+", "é/x"])
    for key in keys:
        s3_clients[0].put_object(Bucket=bucket, Key=key, Body=b"")
    for page_size in (1, 3, 1000):
        options = {"operation": operation, "PaginationConfig": {"PageSize": page_size}}
        assert list_keys(s3_clients[1], bucket, **options) == (keys, [])
        assert list_keys(s3_clients[1], bucket, Delimiter="/", **options) == (
            [key for key in keys if "/" not in key], ["a/", "é/"])
        assert list_keys(s3_clients[1], bucket, Prefix="a/", Delimiter="/", **options) == (
            ["a/", "a/b"], ["a/c/"])


def test_deleting_all_objects_frees_their_prefixes_and_the_bucket(shared_store, s3_clients, bucket):
    keys = [f"a/b/{index:04}" for index in range(1100)]
    (shared_store.mounts[0] / bucket / "a/b").mkdir(parents=True)
    for key in keys:
        (shared_store.mounts[0] / bucket / key).write_bytes(b"")
    assert list_keys(s3_clients[1], bucket) == (keys, [])
    with expect_error("BucketNotEmpty"):
        s3_clients[1].delete_bucket(Bucket=bucket)
    for batch in (keys[:999], [*keys[999:], "missing"]):
        response = s3_clients[1].delete_objects(
            Bucket=bucket, Delete={"Objects": [{"Key": key} for key in [*batch, "a//b"]]})
        assert [line["Key"] for line in response["Deleted"]] == batch
        assert [line["Code"] for line in response["Errors"]] == ["InvalidArgument"]
    assert list_keys(s3_clients[2], bucket, Delimiter="/") == ([], [])
    s3_clients[2].put_object(Bucket=bucket, Key="a/b", Body=b"")
    s3_clients[2].delete_object(Bucket=bucket, Key="a/b")
    assert bucket in [line["Name"] for line in s3_clients[0].list_buckets()["Buckets"]]
    s3_clients[2].delete_bucket(Bucket=bucket)
    assert not (shared_store.mounts[0] / bucket).exists()
    with expect_error("NoSuchBucket"):
        list_keys(s3_clients[0], bucket)


@pytest.mark.parametrize("method, headers", [
    ("PUT", {"Content-Range": "bytes 2-3/10"}),
    ("PUT", {"If-Unmodified-Since": "Thu, 01 Jan 1970 00:00:00 GMT"}),
    ("DELETE", {"If-Unmodified-Since": "Thu, 01 Jan 1970 00:00:00 GMT"}),
    ("DELETE", {"If-None-Match": "*"}),
])
def test_unsupported_restriction_keeps_the_object(s3_clients, bucket, method, headers):
    s3_clients[0].put_object(Bucket=bucket, Key="k", Body=b"old")
    assert send_request(s3_clients[0], method, f"/{bucket}/k", headers)[0] == 501
    assert read_object(s3_clients[1], bucket, "k") == b"old"
