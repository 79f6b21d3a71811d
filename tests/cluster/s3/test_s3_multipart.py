"""Multipart uploads through boto3."""

import base64
import hashlib
import os

import pytest

from support.s3 import PART_SIZE, Upload, expect_error, list_keys, read_object, send_request

pytest_plugins = ["s3_fixtures"]
pytestmark = pytest.mark.sanitizer


def test_parts_from_all_nodes_form_one_object(shared_store, s3_clients, bucket):
    parts = {2: os.urandom(PART_SIZE + 1), 7: os.urandom(PART_SIZE), 10_000: b"end"}
    upload = Upload(s3_clients[0], bucket, "d/k", Metadata={"k": "v"}, ChecksumAlgorithm="SHA256")
    upload.add_part(s3_clients[0], 7, b"replaced", ChecksumAlgorithm="SHA256")
    for client, number in zip(s3_clients, reversed(parts)):
        upload.add_part(client, number, parts[number], ChecksumAlgorithm="SHA256")
    pages = s3_clients[1].get_paginator("list_parts").paginate(
        **upload.arguments, PaginationConfig={"PageSize": 2})
    assert list(pages.search("Parts[].[PartNumber, Size]")) == [
        [number, len(data)] for number, data in parts.items()]
    assert os.listdir(shared_store.mounts[0] / bucket) == []

    response = upload.complete_upload(s3_clients[2])
    md5_digests = b"".join(hashlib.md5(data).digest() for data in parts.values())
    assert response["ETag"] == f'"{hashlib.md5(md5_digests).hexdigest()}-3"'
    checksum = hashlib.sha256(b"".join(hashlib.sha256(data).digest() for data in parts.values()))
    assert response["ChecksumSHA256"] == base64.b64encode(checksum.digest()).decode() + "-3"
    assert (shared_store.mounts[1] / bucket / "d/k").read_bytes() == b"".join(parts.values())
    assert s3_clients[0].head_object(Bucket=bucket, Key="d/k")["Metadata"] == {"k": "v"}
    assert "Uploads" not in s3_clients[0].list_multipart_uploads(Bucket=bucket)
    assert upload.complete_upload(s3_clients[1])["ETag"] == response["ETag"]


def test_refused_completion_keeps_the_upload(s3_clients, bucket):
    upload = Upload(s3_clients[0], bucket, "k")
    upload.add_part(s3_clients[0], 1, b"first")
    upload.add_part(s3_clients[0], 2, b"second")
    first, second = upload.parts.values()
    for code, parts in [("EntityTooSmall", [first, second]), ("InvalidPartOrder", [second, first]),
                        ("InvalidPart", [first | {"ETag": second["ETag"]}]),
                        ("InvalidPart", [first | {"PartNumber": 3}])]:
        with expect_error(code):
            upload.complete_upload(s3_clients[1], parts)
    assert list_keys(s3_clients[1], bucket) == ([], [])
    upload.complete_upload(s3_clients[1], [second])
    assert read_object(s3_clients[2], bucket, "k") == b"second"


def test_part_is_copied_from_a_range(s3_clients, bucket):
    s3_clients[0].put_object(Bucket=bucket, Key="source", Body=b"0123456789")
    upload = Upload(s3_clients[0], bucket, "k")
    arguments = upload.arguments | {"PartNumber": 1, "CopySource": f"{bucket}/source"}
    with expect_error("InvalidArgument"):
        s3_clients[1].upload_part_copy(**arguments, CopySourceRange="bytes=2-10")
    result = s3_clients[1].upload_part_copy(
        **arguments, CopySourceRange="bytes=2-4")["CopyPartResult"]
    upload.complete_upload(s3_clients[2], [{"PartNumber": 1, "ETag": result["ETag"]}])
    assert read_object(s3_clients[0], bucket, "k") == b"234"


def test_uploads_are_listed_by_key_and_age_until_they_are_aborted(s3_clients, bucket):
    uploads = [Upload(s3_clients[0], bucket, key) for key in ("b", "a/x", "b", "a/y")]
    pages = s3_clients[1].get_paginator("list_multipart_uploads").paginate(
        Bucket=bucket, PaginationConfig={"PageSize": 1})
    assert list(pages.search("Uploads[].UploadId")) == [
        uploads[index].arguments["UploadId"] for index in (1, 3, 0, 2)]
    s3_clients[2].abort_multipart_upload(**uploads[0].arguments)
    listing = s3_clients[1].list_multipart_uploads(Bucket=bucket, Delimiter="/")
    assert (len(listing["Uploads"]), listing["CommonPrefixes"]) == (1, [{"Prefix": "a/"}])
    with expect_error("NoSuchUpload"):
        uploads[0].add_part(s3_clients[0], 1, b"late")
    with expect_error("NoSuchUpload"):
        s3_clients[0].abort_multipart_upload(**uploads[1].arguments | {"Key": "b"})


def test_repeated_completion_must_name_the_same_parts(s3_clients, bucket):
    upload = Upload(s3_clients[0], bucket, "k")
    upload.add_part(s3_clients[0], 1, bytes(PART_SIZE))
    upload.add_part(s3_clients[0], 2, b"end")
    for client in s3_clients[:2]:
        upload.complete_upload(client, [upload.parts[1]])
    with expect_error("NoSuchUpload", "other parts"):
        upload.complete_upload(s3_clients[1])


def test_completion_obeys_conditions_and_can_be_repeated_after_they_fail(s3_clients, bucket):
    etag = s3_clients[0].put_object(Bucket=bucket, Key="k", Body=b"old")["ETag"]
    upload = Upload(s3_clients[0], bucket, "k")
    upload.add_part(s3_clients[0], 1, b"new")
    path = f"/{bucket}/k?uploadId={upload.arguments['UploadId']}"
    body = ("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber>"
            f"<ETag>{upload.parts[1]['ETag']}</ETag></Part></CompleteMultipartUpload>").encode()
    for headers in ({"If-None-Match": "*"}, {"If-Match": '"0"'}):
        assert send_request(s3_clients[1], "POST", path, headers, body)[0] == 412
    assert read_object(s3_clients[2], bucket, "k") == b"old"
    assert len(s3_clients[2].list_parts(**upload.arguments)["Parts"]) == 1
    assert send_request(s3_clients[2], "POST", path, {"If-Match": etag}, body)[0] == 200
    assert read_object(s3_clients[0], bucket, "k") == b"new"
