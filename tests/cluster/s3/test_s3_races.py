"""S3 requests that overlap each other, or a change through the mount."""

import os
import random
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

import pytest

from support.s3 import MIB, Upload, begin_put, get_error_code, read_object, send_request

pytest_plugins = ["s3_fixtures"]

LARGE_PART = bytes(32 * MIB)  # Its copy takes longer than several small requests.


@pytest.fixture
def executor():
    with ThreadPoolExecutor(3) as pool:
        yield pool


def test_upload_is_either_aborted_or_completed(s3_clients, bucket, executor):
    for index in range(8):
        upload = Upload(s3_clients[0], bucket, "k")
        upload.add_part(s3_clients[0], 1, LARGE_PART)
        completion = executor.submit(get_error_code, upload.complete_upload, s3_clients[0])
        time.sleep(0.005 * index)
        abort_code = get_error_code(s3_clients[1].abort_multipart_upload, **upload.arguments)
        s3_clients[1].put_object(Bucket=bucket, Key="k", Body=b"new")
        assert abort_code in (None, "NoSuchUpload")
        assert completion.result() in (None, "NoSuchUpload", "InvalidPart")
        assert s3_clients[2].head_object(Bucket=bucket, Key="k")["ContentLength"] == 3


def test_concurrent_completions_publish_once(s3_clients, bucket, executor):
    for index in range(6):
        upload = Upload(s3_clients[0], bucket, "k")
        upload.add_part(s3_clients[0], 1, LARGE_PART)
        completions = []
        for client in s3_clients[:2]:
            completions.append(executor.submit(get_error_code, upload.complete_upload, client))
            time.sleep(0.005 * index)
        wait(completions, return_when=FIRST_COMPLETED)
        s3_clients[2].put_object(Bucket=bucket, Key="k", Body=b"new")
        assert {None} <= {future.result() for future in completions} <= {
            None, "NoSuchUpload", "InvalidPart"}
        assert s3_clients[2].head_object(Bucket=bucket, Key="k")["ContentLength"] == 3
    assert "Uploads" not in s3_clients[0].list_multipart_uploads(Bucket=bucket)


def test_concurrent_completions_all_succeed(s3_clients, bucket, executor):
    for index in range(50):
        upload = Upload(s3_clients[0], bucket, "k")
        upload.add_part(s3_clients[0], 1, b"%d" % index)
        replies = executor.map(upload.complete_upload, s3_clients)
        assert len({reply["ETag"] for reply in replies}) == 1
        assert read_object(s3_clients[0], bucket, "k") == b"%d" % index


@pytest.mark.parametrize("method, suffix", [("PUT", "/a"), ("DELETE", "")])
def test_acknowledged_marker_is_not_removed_as_empty(s3_clients, bucket, executor, method, suffix):
    for index in range(200):
        path = f"/{bucket}-{index}"
        for step in [("PUT", path), ("PUT", f"{path}/a/b/file"), ("DELETE", f"{path}/a/b/file")]:
            send_request(s3_clients[0], *step)
        removal = executor.submit(send_request, s3_clients[1], method, path + suffix)
        time.sleep(random.uniform(0, 0.002))
        status, _ = send_request(s3_clients[2], "PUT", f"{path}/a/b/")
        assert 500 not in (status, removal.result()[0])
        if status == 200:
            assert send_request(s3_clients[0], "HEAD", f"{path}/a/b/")[0] == 200


def test_put_beside_deletion_of_its_parent_is_no_internal_error(s3_clients, bucket, executor):
    for index in range(300):
        marker = f"/{bucket}/{index}/"
        send_request(s3_clients[0], "PUT", marker)
        deletion = executor.submit(send_request, s3_clients[1], "DELETE", marker)
        assert send_request(s3_clients[2], "PUT", f"{marker}a/file")[0] in (200, 503)
        assert deletion.result()[0] == 204


@pytest.mark.parametrize("outcome", ["acknowledged", pytest.param("any", marks=pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="a stalled PUT can leave its file there"))])
def test_put_creates_no_file_in_moved_directory(shared_store, s3_clients, bucket, outcome):
    directory = shared_store.mounts[1] / bucket
    for index in range(500):
        source, target = directory / f"incoming{index}", directory / f"done{index}"
        source.mkdir()
        with begin_put(s3_clients[0], bucket, f"{source.name}/k", MIB, bytes(MIB)) as connection:
            time.sleep(random.uniform(0, 0.004))
            source.rename(target)
            was_moved = (target / "k").exists()
            is_acknowledged = connection.recv(12).endswith(b"200")
        if is_acknowledged or outcome == "any":
            assert was_moved or not (target / "k").exists()
        assert not is_acknowledged or was_moved or (source / "k").exists()
        for parent in (source, target):
            (parent / "k").unlink(missing_ok=True)


def test_put_over_hard_link_lowers_link_count_before_reply(shared_store, s3_clients, bucket):
    directory = shared_store.mounts[1] / bucket
    for index in range(1000):
        path = directory / f"first{index}"
        path.touch()
        os.link(path, directory / f"second{index}")
        with open(path) as file, begin_put(s3_clients[0], bucket, f"second{index}", 0, b"") as link:
            assert link.recv(12).endswith(b"200")
            assert os.fstat(file.fileno()).st_nlink == 1


def test_completion_that_is_repeated_after_a_move_creates_its_key(shared_store, s3_clients, bucket,
                                                                  executor):
    for index in range(200):
        source = shared_store.mounts[1] / bucket / f"incoming{index}"
        source.mkdir()
        upload = Upload(s3_clients[0], bucket, f"{source.name}/k")
        start_time = time.monotonic()
        upload.add_part(s3_clients[0], 1, b"data")
        completion = executor.submit(get_error_code, upload.complete_upload, s3_clients[0])
        time.sleep(random.uniform(0, 2) * (time.monotonic() - start_time))
        source.rename(source.with_name(f"done{index}"))
        if completion.result() is not None:
            upload.complete_upload(s3_clients[2])
            assert (source / "k").read_bytes() == b"data"
