"""Requests to the node's S3 endpoint. The recording's directory is the bucket."""

import errno
import hashlib
import json
import time
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

from ..cells import decode_cell, encode_cell
from ..history import ABSENT, PRESENT, TORN, Kind, Operation
from ..worker import Worker
from .base import Workload
from .names import ReplacingRenames

ERRNO_BY_STATUS = {404: errno.ENOENT, 412: errno.EEXIST, 503: errno.EIO, 507: errno.ENOSPC}
STATUS_BY_CODE = {"PreconditionFailed": 412, "ServiceUnavailable": 503, "InsufficientStorage": 507}


def restore_error_status(http_response: Any, parsed: dict[str, Any], **_: Any) -> None:
    """A slow completion has its error in the body of a 200 response, where botocore drops it."""
    metadata = parsed["ResponseMetadata"]
    if metadata["HTTPStatusCode"] == 200 and http_response.status_code != 200:
        code = ElementTree.fromstring(http_response.content).findtext("Code", "")
        metadata["HTTPStatusCode"] = STATUS_BY_CODE.get(code, 500)


class S3Client:
    """Never retries, and reports errors as the mount would."""

    def __init__(self, environment_path: Path) -> None:
        # Imported here, because the other mixes run without botocore.
        from botocore import config, exceptions, session
        environment = json.loads(environment_path.read_text())
        self._exceptions = exceptions
        self._client = session.get_session().create_client(
            "s3", "us-east-1", endpoint_url=environment["endpoint"],
            aws_access_key_id=environment["access_key_id"],
            aws_secret_access_key=environment["secret_access_key"],
            config=config.Config(retries={"total_max_attempts": 1}, read_timeout=None, proxies={}))
        self._headers: dict[str, str] = {}
        self._client.meta.events.register(
            "before-call.s3", lambda params, **_: params["headers"].update(self._headers))
        self._client.meta.events.register("after-call.s3", restore_error_status)

    def send_request(self, method: str, headers: dict[str, str], **parameters: Any) -> Any:
        self._headers = headers
        try:
            response = getattr(self._client, method)(**parameters)
            return response | ({"Body": response["Body"].read()} if "Body" in response else {})
        except self._exceptions.ClientError as error:
            status = error.response["ResponseMetadata"]["HTTPStatusCode"]
            raise OSError(ERRNO_BY_STATUS.get(status, errno.EPROTO), str(error)) from error
        except self._exceptions.EndpointConnectionError as error:
            raise OSError(errno.ENOTCONN, str(error)) from error
        except self._exceptions.BotoCoreError as error:
            raise OSError(errno.EIO, str(error)) from error


get_client = cache(S3Client)


class ObjectWorkload(Workload):
    """An object is one cell. Its user metadata repeats the cell's token."""

    file_size = 100

    def send_request(self, method: str, headers: dict[str, str] | None = None,
                     **parameters: Any) -> Any:
        return get_client(self.worker.s3_environment_path).send_request(
            method, headers or {}, Bucket=self.worker.directory.name, **parameters)

    def get_object(self, target: str) -> tuple[dict[str, str], str | None]:
        """Returns the cells and the ETag. Metadata of another version makes the cell torn."""
        try:
            response = self.send_request("get_object", Key=target)
        except FileNotFoundError:
            return {}, None
        token = decode_cell(target, response["Body"], self.file_size)
        md5 = hashlib.md5(response["Body"])
        etags = (f'"{md5.hexdigest()}"', f'"{hashlib.md5(md5.digest()).hexdigest()}-1"')
        is_from_s3 = response["Metadata"] == {"token": token} and response["ETag"] in etags
        is_from_mount = not response["Metadata"] and response["ETag"].endswith('-1"')
        return {"0": token if is_from_s3 or is_from_mount else TORN}, response["ETag"]

    def put_object(self, operation: Operation, headers: dict[str, str] | None = None) -> None:
        """Performs the write of `operation` with a PUT or, sometimes, a multipart upload."""
        operation.needs_lease = True
        key, token = operation.target, operation.writes["0"]
        data = encode_cell(key, token, self.file_size)
        if self.worker.random.random() < 0.8:
            self.send_request("put_object", headers, Key=key, Body=data, Metadata={"token": token})
            return
        upload_id = self.send_request("create_multipart_upload", Key=key,
                                      Metadata={"token": token})["UploadId"]
        etag = self.send_request("upload_part", Key=key, UploadId=upload_id, PartNumber=1,
                                 Body=data)["ETag"]
        self.send_request("complete_multipart_upload", headers, Key=key, UploadId=upload_id,
                          MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})

    def read_target(self, target: str) -> None:
        if self.worker.random.random() < 0.3:
            self.record_read(Kind.READ_REPLACED, target, self.file_size)
            return
        with self.worker.record_operation(Kind.READ_REPLACED, target) as operation:
            operation.reads = self.get_object(target)[0]


class ReplacedObjects(ObjectWorkload, ReplacingRenames):
    """Puts, deletes and reads a few objects, which are also replaced and read through the mount."""

    subdirectory = "objects"
    file_size = 300_007

    def replace_file(self, target: str) -> None:
        method = self.worker.random.choice(["put", "put", "put", "rename", "delete"])
        if method == "rename":
            super().replace_file(target)
            return
        writes = {"0": self.worker.create_token() if method == "put" else ABSENT}
        with self.worker.record_operation(Kind.REPLACE, target, writes, True) as operation:
            if method == "put":
                self.put_object(operation)
            else:
                self.send_request("delete_object", Key=target)


class LargeObjects(ReplacedObjects):
    """As above, with two chunks."""

    subdirectory = "large-objects"
    file_size = 4_300_003
    name_count = 2


class ConditionalCreates(ObjectWorkload):
    """If-None-Match on a key that is derived from the clock, so that workers race for it."""

    subdirectory = "created-objects"
    keys_per_second = 10

    def run_step(self) -> None:
        target = self.get_target(int(time.time() * self.keys_per_second))
        writes = {"0": self.worker.create_token()}
        with suppress(FileExistsError), self.worker.record_operation(
                Kind.CREATE_EXCLUSIVE, target, writes, publishes=True) as operation:
            self.put_object(operation, {"If-None-Match": "*"})


class ConditionalUpdates(ObjectWorkload):
    """GET and a PUT with If-Match, which must exclude other updates as a lock does."""

    subdirectory = "updated-objects"

    def run_step(self) -> None:
        target = self.get_target(0)
        writes = {"0": self.worker.create_token()}
        with self.worker.record_operation(Kind.UPDATE_LOCKED, target, writes, True) as operation:
            operation.reads, etag = self.get_object(target)
            try:
                self.put_object(operation, {"If-Match": etag} if etag else {"If-None-Match": "*"})
            except FileExistsError:
                operation.kind, operation.writes = Kind.READ_REPLACED, {}


class ListedObjects(ObjectWorkload):
    """Each worker puts and deletes its own keys under a prefix that all list in short pages."""

    subdirectory = "listed-objects"
    keys_per_worker = 4
    page_size = 10

    def __init__(self, worker: Worker) -> None:
        super().__init__(worker)
        self.keys: list[str] = []

    def list_targets(self) -> list[str]:
        return [self.subdirectory]

    def read_target(self, target: str) -> None:
        with self.worker.record_operation(Kind.LIST, target) as operation:
            cells, last_key, is_truncated = {}, "", True
            while is_truncated:
                page = self.send_request("list_objects_v2", Prefix=target, StartAfter=last_key,
                                         MaxKeys=self.page_size)
                for line in page.get("Contents", []):
                    cells[line["Key"]] = PRESENT if line["Key"] > last_key else "out of order"
                    last_key = line["Key"]
                is_truncated = page["IsTruncated"]
            operation.reads = cells

    def run_step(self) -> None:
        if self.worker.random.random() < 0.2:
            self.read_target(self.subdirectory)
        elif len(self.keys) == self.keys_per_worker:
            key = self.keys.pop(0)
            with self.worker.record_operation(Kind.REMOVE_ENTRY, self.subdirectory, {key: ABSENT},
                                              publishes=True):
                self.send_request("delete_object", Key=key)
        else:
            separator = self.worker.random.choice("./")
            key = self.get_target(self.worker.create_token().replace(".", separator))
            with self.worker.record_operation(Kind.CREATE_ENTRY, self.subdirectory, {key: PRESENT},
                                              publishes=True) as operation:
                operation.needs_lease = True
                self.send_request("put_object", Key=key)
            self.keys.append(key)
