"""The mtime and the ctime of a directory follow its entries."""

import importlib.util
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from support.posix import open_descriptor, run_in_parallel
from support.system import wait_until

pytest_plugins = ["posix_fixtures"]
pytestmark = pytest.mark.sanitizer

CHOSEN_MTIME_NS = 1234567890123456789


def get_times(directory):
    status = directory.stat()
    return status.st_mtime_ns, status.st_ctime_ns


def test_every_change_of_an_entry_advances_the_times(directories):
    directory = directories[0]
    first, second = directory / "first", directory / "second"
    for function, *arguments in [(os.mkdir, first), (os.rmdir, first), (Path.touch, first),
                                 (os.link, first, second), (os.unlink, first),
                                 (os.rename, second, first), (os.symlink, "target", second)]:
        earlier_times = get_times(directory)
        function(*arguments)
        mtime_ns, ctime_ns = get_times(directory)
        assert mtime_ns > earlier_times[0] and ctime_ns > earlier_times[1], function
        assert os.stat(f"{directory}/.").st_mtime_ns >= mtime_ns
        wait_until(lambda: get_times(directories[1])[0] >= mtime_ns)


def test_opening_a_directory_shows_its_final_times(directories):
    """tar fails if the ctime moves while it reads the directory."""
    for index in range(5):
        get_times(directories[1])
        (directories[0] / str(index)).touch()
        with open_descriptor(directories[1], os.O_RDONLY) as descriptor:
            status = os.fstat(descriptor)
        assert (status.st_mtime_ns, status.st_ctime_ns) == get_times(directories[0])


def test_mtime_that_is_set_after_all_nodes_changes_stays(directories):
    run_in_parallel(lambda index: (directories[index % 3] / str(index)).touch(), range(9))
    os.utime(directories[1], ns=(0, CHOSEN_MTIME_NS))
    time.sleep(1)  # Until the changes would have reached all nodes.
    assert [get_times(directory)[0] for directory in directories] == [CHOSEN_MTIME_NS] * 3


def test_python_imports_modules_that_were_added_later(directories, monkeypatch):
    monkeypatch.syspath_prepend(directories[0])
    monkeypatch.setattr(sys, "dont_write_bytecode", True)

    def can_import(name):
        return importlib.util.find_spec(name) is not None

    for name in ("first_step", "second_step"):
        assert not can_import(name)
        (directories[0] / f"{name}.py").touch()
        assert can_import(name)
    (directories[1] / "remote_step.py").touch()
    wait_until(lambda: can_import("remote_step"))


def test_make_rebuilds_a_target_that_depends_on_a_directory(directories):
    def run_make():
        subprocess.run(["make", "--silent"], cwd=directories[0], check=True, timeout=60)
        return (directories[0] / "index").read_text().split()

    (directories[0] / "Makefile").write_text("index: frames\n\tls frames > index\n")
    (directories[0] / "frames").mkdir()
    assert run_make() == []
    (directories[0] / "frames/0").touch()
    assert run_make() == ["0"]
