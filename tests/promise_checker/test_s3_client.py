"""How the checker's S3 client reads an error in a response with status 200."""

import errno
import json
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from tools.promise_checker.workloads.objects import S3Client


@pytest.mark.parametrize("code, expected_errno", [
    ("ServiceUnavailable", errno.EIO),
    ("PreconditionFailed", errno.EEXIST),
    ("InternalError", errno.EPROTO),
])
def test_late_error_gives_the_errno_of_its_code(tmp_path, code, expected_errno):
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(f"<Error><Code>{code}</Code></Error>".encode())

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        environment_path = tmp_path / "s3.json"
        environment_path.write_text(json.dumps({
            "endpoint": f"http://127.0.0.1:{server.server_port}",
            "access_key_id": "id", "secret_access_key": "secret"}))
        with pytest.raises(OSError) as failure:
            S3Client(environment_path).send_request("complete_multipart_upload", {},
                                                    Bucket="bucket", Key="key", UploadId="1")
    assert failure.value.errno == expected_errno
