"""Presigned URLs in the forms that the AWS SDKs for JavaScript and Go generate."""

from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

import pytest
from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from support.s3 import get_environment

pytest_plugins = ["s3_fixtures"]


@pytest.fixture
def send_presigned(shared_store, bucket):
    """Returns a function that sends a request for one key, and returns its status and body."""
    environment = get_environment(shared_store, 0)
    credentials = Credentials(environment["access_key_id"], environment["secret_access_key"])

    def send_request(method, parameters, body=None):
        request = AWSRequest(method, f"{environment['endpoint']}/{bucket}/key", params=parameters)
        S3SigV4QueryAuth(credentials, "s3", "us-east-1").add_auth(request)
        url = urlsplit(request.url)
        with closing(HTTPConnection(url.netloc, timeout=120)) as connection:
            connection.request(method, f"{url.path}?{url.query}", body)
            response = connection.getresponse()
            return response.status, response.read()

    return send_request


def test_only_default_checksum_parameters_are_ignored(send_presigned):
    defaults = {"x-amz-checksum-crc32": "AAAAAA==", "x-amz-sdk-checksum-algorithm": "CRC32"}
    assert send_presigned("PUT", defaults, b"data") == (200, b"")
    assert send_presigned("PUT", {"x-amz-checksum-crc32": "AAAAAQ=="}, b"other")[0] == 501
    for name in ("x-amz-checksum-mode", "X-Amz-Checksum-Mode"):
        assert send_presigned("GET", {name: "ENABLED"}) == (200, b"data")
