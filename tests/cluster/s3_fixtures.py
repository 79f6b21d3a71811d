"""The pytest plugin of the S3 tests."""

import itertools

import pytest

from support.s3 import create_client
from support.store import Store

bucket_numbers = itertools.count()


@pytest.fixture(scope="module")
def shared_store(tmp_path_factory):
    """Three nodes, for the tests that harm none of them."""
    with Store(tmp_path_factory.mktemp("s3") / "store") as store:
        store.start(3)
        yield store


@pytest.fixture(scope="module")
def s3_clients(shared_store):
    """A boto3 client of each node."""
    return [create_client(shared_store, rank) for rank in range(3)]


@pytest.fixture
def bucket(s3_clients):
    name = f"bucket-{next(bucket_numbers)}"
    s3_clients[0].create_bucket(Bucket=name)
    return name
