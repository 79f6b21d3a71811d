"""`mayfly s3-env` with the AWS CLI and rclone that PATH selects."""

import os
import subprocess

import pytest

from support.ports import reserve_port
from support.s3 import MIB, get_environment
from support.system import BIN_DIRECTORY

pytest_plugins = ["s3_fixtures"]

# Debian's versions predate AWS_ENDPOINT_URL.
PRELUDE = """
aws() { command aws --endpoint-url "${AWS_ENDPOINT_URL:?}" "$@"; }
export RCLONE_S3_PROVIDER=Other RCLONE_S3_ENV_AUTH=true RCLONE_S3_ENDPOINT=${AWS_ENDPOINT_URL:?}
"""


@pytest.fixture
def client_environment(tmp_path):
    """Variables that select no configuration of the user's. HOME has the directory `source`."""
    (tmp_path / "source/a b").mkdir(parents=True)
    for name, size in {"empty": 0, "a b/é+&%.txt": 1000, "a b.large": 17 * MIB}.items():
        (tmp_path / "source" / name).write_bytes(os.urandom(size))
    return {"PATH": os.environ["PATH"], "HOME": tmp_path, "LANG": "C.UTF-8",
            "AWS_EC2_METADATA_DISABLED": "true"}


@pytest.fixture
def run_script(shared_store, bucket, client_environment, tmp_path):
    """Returns a function that runs a script for one node."""
    environment = client_environment | {"bucket": bucket, "mount": shared_store.mounts[2] / bucket}

    def run(rank, script):
        exports = shared_store.run_cli("s3-env", "--rank", rank).stdout
        subprocess.run(["bash", "-euc", exports + PRELUDE + script], cwd=tmp_path, env=environment,
                       check=True, timeout=300)

    return run


def test_aws_cli_uploads_copies_downloads_and_removes_a_tree(run_script):
    run_script(0, 'aws s3 sync --only-show-errors source "s3://$bucket/first"')
    run_script(1, """
        aws s3 mv --only-show-errors --recursive "s3://$bucket/first" "s3://$bucket/second"
        diff -r source "$mount/second"
        aws s3 sync --only-show-errors "s3://$bucket" copy
        test "$(ls copy)" = second
        diff -r source copy/second
        aws s3 rb --force "s3://$bucket"
        test ! -e "$mount"
    """)


def test_rclone_verifies_its_own_files_and_those_of_the_mount(run_script):
    run_script(0, 'rclone sync --s3-upload-cutoff 6M source ":s3:$bucket/uploaded"')
    run_script(1, """
        diff -r source "$mount/uploaded"
        rclone md5sum ":s3:$bucket/uploaded" > sums
        (cd source && md5sum --check --strict ../sums)
        cp -r source "$mount/written"
        rclone check source ":s3:$bucket/written"
        rclone move ":s3:$bucket/written" ":s3:$bucket/moved"
        rclone copy ":s3:$bucket/moved" copy
        diff -r source copy
        rclone purge ":s3:$bucket"
        test ! -e "$mount"
    """)


def test_job_reads_and_writes_objects_during_overlapped_staging(store, client_environment,
                                                                tmp_path):
    script = f"""eval "$({BIN_DIRECTORY}/mayfly s3-env --state-dir {store.state_directory})"
                 {PRELUDE}
                 rclone copy --retries 1 --low-level-retries 1 :s3:raw :s3:results"""
    store.run_job(3, "--staging", "overlapped", "--archive-bandwidth", "20M",
                  "--stage-in", tmp_path / "source", "/raw",
                  "--stage-out", "/results", tmp_path / "results", "--", "env", "-i",
                  *(f"{name}={value}" for name, value in client_environment.items()),
                  "bash", "-euc", script)
    subprocess.run(["diff", "-r", "source", "results"], cwd=tmp_path, check=True)


def test_endpoint_listens_on_loopback_at_the_first_free_port(shared_store, start_store):
    assert get_environment(shared_store, 0)["endpoint"].startswith("http://127.0.0.1:")
    with reserve_port() as port:
        store = start_store(2, "--s3-interface", "lo", "--s3-ports", f"{port}-65535")
    assert f"http://127.0.0.1:{port}" in [get_environment(store, rank)["endpoint"]
                                          for rank in range(2)]
    assert "has 2 nodes" in store.run_cli("s3-env", "--rank", 2, expected_code=1).stderr
