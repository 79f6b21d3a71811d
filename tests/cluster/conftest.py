"""Fixtures for tests of real stores. Each asserts at its end that the store has left nothing."""

import contextlib
import faulthandler
import itertools
import os
import sys
from pathlib import Path

import pytest

from support.disk_space import empty_directory, wait_for_disk_space
from support.manual_daemons import ManualDaemons
from support.ports import reserve_port
from support.scheduling import is_long_test, order_tests, wait_for_idle_processors
from support.slurm import IsolatedSlurmCluster
from support.store import Store

TIMEOUT_GRACE_SECONDS = 120
HAS_FAILED = pytest.StashKey[bool]()
TEMPORARY_DIRECTORY = pytest.StashKey[Path]()


def pytest_configure(config):
    """Gives each xdist worker a session. Linux divides the processors among sessions, and each
    daemon has one, so all workers and their clients would otherwise get one daemon's share."""
    if hasattr(config, "workerinput"):
        os.setsid()


@pytest.hookimpl(hookwrapper=True)
def pytest_collection_modifyitems(config, items):
    """Marks the long tests before `-m` selects, and then orders the selected ones."""
    for item in filter(is_long_test, items):
        item.add_marker("long")
    yield
    if hasattr(config, "workerinput"):
        items[:] = order_tests(items, config.workerinput["workercount"])


def pytest_timeout_set_timer(settings):
    """Exits if a test outlives its timeout, whose signal cannot interrupt a call on a mount."""
    faulthandler.dump_traceback_later(settings.timeout + TIMEOUT_GRACE_SECONDS, exit=True,
                                      file=sys.__stderr__)


def pytest_timeout_cancel_timer():
    faulthandler.cancel_dump_traceback_later()


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_protocol(item):
    """Runs before the test's timeout starts. Each xdist worker has a subdirectory of the run's."""
    is_worker = hasattr(item.config, "workerinput")
    if is_worker:
        wait_for_idle_processors(item.config.workerinput["workerid"])
    with (wait_for_disk_space(Path(item.config.option.basetemp).parent) if is_worker
          else contextlib.nullcontext()):
        yield


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    """Limits `xfail` to the test's body, and empties `tmp_path` unless the test has failed."""
    report = (yield).get_result()
    if call.when != "call" and call.excinfo and hasattr(report, "wasxfail"):
        report.outcome = "failed"
        del report.wasxfail
    if report.failed:
        report.sections.append(("Load average", Path("/proc/loadavg").read_text()))
        item.user_properties.append(("load_average", os.getloadavg()[0]))
    item.stash[HAS_FAILED] = item.stash.get(HAS_FAILED, False) or report.failed
    if call.when == "setup" and "tmp_path" in item.funcargs:
        item.stash[TEMPORARY_DIRECTORY] = item.funcargs["tmp_path"]
    if call.when == "teardown" and TEMPORARY_DIRECTORY in item.stash and not item.stash[HAS_FAILED]:
        empty_directory(item.stash[TEMPORARY_DIRECTORY])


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
