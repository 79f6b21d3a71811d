"""Fixtures for tests of real stores. Each asserts at its end that the store has left nothing."""

import contextlib
import faulthandler
import itertools
import os
import sys

import pytest

from support.manual_daemons import ManualDaemons
from support.ports import reserve_port
from support.slurm import IsolatedSlurmCluster
from support.store import Store

# Parts of the ids of the longest tests, by decreasing duration.
LONG_TESTS = [
    "million_entries",
    "main_job",
    "test_faults",
    "tomography",
    "TestNodeFault",
    "promises",
    "test_storms",
    "test_differential",
]

TIMEOUT_GRACE_SECONDS = 120


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Starts the longest tests first, so that the workers finish at about the same time."""
    items.sort(key=lambda item: [part not in item.nodeid for part in LONG_TESTS])


def pytest_timeout_set_timer(settings):
    """Exits if a test outlives its timeout, whose signal cannot interrupt a call on a mount."""
    faulthandler.dump_traceback_later(settings.timeout + TIMEOUT_GRACE_SECONDS, exit=True,
                                      file=sys.__stderr__)


def pytest_timeout_cancel_timer():
    faulthandler.cancel_dump_traceback_later()


@pytest.fixture
def store(tmp_path):
    """A `Store` that is not started."""
    with Store(tmp_path / "store") as new_store:
        yield new_store


@pytest.fixture
def start_store(tmp_path):
    """A function that runs `mayfly up` with additional options, and returns the `Store`."""
    indexes = itertools.count()
    with contextlib.ExitStack() as stack:

        def start_new_store(node_count=3, *options, environment=()):
            new_store = stack.enter_context(Store(tmp_path / f"store{next(indexes)}"))
            new_store.environment.update(environment)
            new_store.start(node_count, *options)
            return new_store

        yield start_new_store


@pytest.fixture
def daemons(store):
    """Starts the four ranks of `store` one by one."""
    with reserve_port() as port:
        yield ManualDaemons(store, 4, port)


@pytest.fixture
def start_slurm():
    """A function that starts an `IsolatedSlurmCluster` with the given arguments."""
    if os.geteuid() != 0:
        pytest.skip("a set of namespaces for each node needs root")
    with contextlib.ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(
            IsolatedSlurmCluster(*arguments, **options))
