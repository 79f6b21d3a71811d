"""The pytest plugin of the application tests, which run once for each way to reach the store."""

import contextlib

import pytest

from support.client import Client
from support.system import PRELOAD_PREFIX

NODE_COUNT = 4
PLAIN = ()

# The rank and the command prefix of each client. In "mixed", the first two share a node.
CLIENT_LAYOUTS = {
    "fuse": [(rank, PLAIN) for rank in range(NODE_COUNT)],
    "preload": [(rank, PRELOAD_PREFIX) for rank in range(NODE_COUNT)],
    "mixed": [(0, PRELOAD_PREFIX), (0, PLAIN), (1, PLAIN), (1, PRELOAD_PREFIX)],
}


@pytest.fixture(params=CLIENT_LAYOUTS)
def client_layout(request):
    return request.param


@pytest.fixture
def store_options():
    """Additional options of `application_store`. A test overrides them by parametrization."""
    return []


@pytest.fixture
def application_store(start_store, store_options):
    return start_store(NODE_COUNT, *store_options)


@pytest.fixture
def start_client(application_store):
    """A function that starts a `Client`, which ends before `application_store` does."""
    with contextlib.ExitStack() as stack:
        yield lambda *arguments: stack.enter_context(Client(*arguments))


@pytest.fixture
def clients(application_store, start_client, client_layout):
    """Four clients in the root directory of `application_store`."""
    return [
        start_client(application_store.mounts[rank], command_prefix)
        for rank, command_prefix in CLIENT_LAYOUTS[client_layout]
    ]
