"""How the checker's S3 client reads a slow completion, which always has status 200."""

import errno
import json
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from xml.etree.ElementTree import ParseError

import pytest
from botocore.parsers import ResponseParserError

from tools.promise_checker.workloads.objects import S3Client

PREAMBLE = '<?xml version="1.0" encoding="UTF-8"?>\n\n'
RESULT = "<CompleteMultipartUploadResult><ETag>1</ETag></CompleteMultipartUploadResult>"


def complete_upload(directory, body, sends_last_chunk=True):
    """Sends a completion to a server that answers with status 200 and the chunked `body`."""
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            self.send_response(200)
            self.send_header("Transfer-Encoding", "chunked")
            self.end_headers()
            for chunk in body.splitlines(keepends=True) + ([""] if sends_last_chunk else []):
                self.wfile.write(f"{len(chunk):x}\r\n{chunk}\r\n".encode())

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        environment_path = directory / "s3.json"
        environment_path.write_text(json.dumps({
            "endpoint": f"http://127.0.0.1:{server.server_port}",
            "access_key_id": "id", "secret_access_key": "secret"}))
        return S3Client(environment_path).send_request("complete_multipart_upload", {},
                                                       Bucket="bucket", Key="key", UploadId="1")


@pytest.mark.parametrize("code, expected_errno", [
    ("ServiceUnavailable", errno.EIO),
    ("PreconditionFailed", errno.EEXIST),
    ("InsufficientStorage", errno.ENOSPC),
    ("InternalError", errno.EPROTO),
])
def test_late_error_gives_the_errno_of_its_code(tmp_path, code, expected_errno):
    with pytest.raises(OSError) as failure:
        complete_upload(tmp_path, f"{PREAMBLE}<Error><Code>{code}</Code></Error>")
    assert failure.value.errno == expected_errno


def test_late_success_is_returned(tmp_path):
    assert complete_upload(tmp_path, PREAMBLE + RESULT)["ETag"] == "1"


def test_connection_closed_before_the_last_chunk_gives_eio(tmp_path):
    with pytest.raises(OSError) as failure:
        complete_upload(tmp_path, PREAMBLE, sends_last_chunk=False)
    assert failure.value.errno == errno.EIO


@pytest.mark.parametrize("body", ["", PREAMBLE, PREAMBLE + RESULT[:-5]],
                         ids=["empty", "no_root", "truncated"])
def test_malformed_body_raises_a_parse_error_instead_of_an_errno(tmp_path, body):
    with pytest.raises((ParseError, ResponseParserError)):
        complete_upload(tmp_path, body)
