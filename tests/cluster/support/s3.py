"""S3 clients of a `Store`. They get the endpoint and the keys explicitly, and never retry."""

import contextlib
import json
import socket
from http.client import HTTPConnection
from urllib.parse import urlsplit

import boto3
import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.exceptions import ClientError

from .posix import MIB

PART_SIZE = 5 * MIB


def get_environment(store, rank):
    return json.loads(store.run_cli("s3-env", "--json", "--rank", rank).stdout)


def create_client(store, rank, **overrides):
    environment = get_environment(store, rank) | overrides
    return boto3.client(
        "s3", endpoint_url=environment["endpoint"], region_name="us-east-1",
        aws_access_key_id=environment["access_key_id"],
        aws_secret_access_key=environment["secret_access_key"],
        config=Config(signature_version="s3v4", retries={"total_max_attempts": 1}, proxies={},
                      max_pool_connections=64, read_timeout=120))


@contextlib.contextmanager
def expect_error(code, message=""):
    with pytest.raises(ClientError) as raised:
        yield
    assert raised.value.response["Error"]["Code"] == code, raised.value
    assert message in raised.value.response["Error"]["Message"]


def read_object(client, bucket, key, **options):
    return client.get_object(Bucket=bucket, Key=key, **options)["Body"].read()


def list_keys(client, bucket, operation="list_objects_v2", **options):
    """Returns the keys and the common prefixes of all pages."""
    pages = list(client.get_paginator(operation).paginate(Bucket=bucket, **options))
    return ([line["Key"] for page in pages for line in page.get("Contents", [])],
            [line["Prefix"] for page in pages for line in page.get("CommonPrefixes", [])])


def begin_put(client, bucket, key, size, sent_bytes):
    """Returns a socket on which a PUT of `size` bytes has sent only `sent_bytes`."""
    url = urlsplit(client.generate_presigned_url("put_object", {"Bucket": bucket, "Key": key}))
    connection = socket.create_connection((url.hostname, url.port), timeout=120)
    connection.sendall(f"PUT {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\n"
                       f"Content-Length: {size}\r\n\r\n".encode() + sent_bytes)
    return connection


def send_request(client, method, path, headers=(), body=b""):
    """Sends a signed request with `headers`, and returns the status and the body."""
    request = AWSRequest(method, client.meta.endpoint_url + path, dict(headers), body)
    S3SigV4Auth(client._request_signer._credentials, "s3", "us-east-1").add_auth(request)
    with contextlib.closing(HTTPConnection(urlsplit(request.url).netloc, timeout=120)) as link:
        link.request(method, path, body, dict(request.headers))
        response = link.getresponse()
        return response.status, response.read()


def get_error_code(operation, *arguments, **options):
    """Returns the code of the S3 error that `operation` raises, or None."""
    try:
        operation(*arguments, **options)
    except ClientError as error:
        return error.response["Error"]["Code"]
    return None


class Upload:
    """A multipart upload, whose steps may go to different nodes."""

    def __init__(self, client, bucket, key, **options):
        upload_id = client.create_multipart_upload(Bucket=bucket, Key=key, **options)["UploadId"]
        self.arguments = {"Bucket": bucket, "Key": key, "UploadId": upload_id}
        self.parts = {}

    def add_part(self, client, number, data, **options):
        response = client.upload_part(**self.arguments, PartNumber=number, Body=data, **options)
        self.parts[number] = {"PartNumber": number} | {
            name: value for name, value in response.items() if name != "ResponseMetadata"}

    def complete_upload(self, client, parts=None, **options):
        parts = parts or [part for _, part in sorted(self.parts.items())]
        return client.complete_multipart_upload(**self.arguments, MultipartUpload={"Parts": parts},
                                                **options)
