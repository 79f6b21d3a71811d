"""The pytest plugin of the POSIX tests. A module shares one store for each kernel cache mode."""

import contextlib
import os
import tempfile
from pathlib import Path

import pytest

from support.posix import CACHE_MODES
from support.store import Store


@pytest.fixture(scope="module", params=CACHE_MODES)
def shared_mounts(request, tmp_path_factory):
    if "MAYFLY_MOUNTS" in os.environ:  # test_preload.py runs pytest under `mayfly run`.
        yield [Path(mount) for mount in os.environ["MAYFLY_MOUNTS"].split(":")]
        return
    with Store(tmp_path_factory.mktemp("posix") / "store") as store:
        store.environment.update(CACHE_MODES[request.param])
        store.start(3)
        yield store.mounts


@pytest.fixture
def directories(shared_mounts):
    """One new directory, as each node's mount shows it."""
    name = Path(tempfile.mkdtemp(dir=shared_mounts[0])).name
    return [mount / name for mount in shared_mounts]


@pytest.fixture
def paths(directories):
    """One unused name in `directories`."""
    return [directory / "file" for directory in directories]


@pytest.fixture
def write_unclosed():
    """As `write_file`. The descriptor stays open, so that no other node's kernel is updated."""
    def write_bytes(path, data, mode):
        stack.enter_context(open(path, mode, buffering=0)).write(data)

    with contextlib.ExitStack() as stack:
        yield write_bytes
