"""Readers that lock at every open, on the last node."""

import errno
import fcntl
import sqlite3
from contextlib import closing

import h5py
import pytest

from tools.fault_cluster.polling import wait_until

pytest_plugins = ["fault_fixtures"]


def test_hdf5_and_sqlite_read_on_the_last_node(start_cluster):
    cluster = start_cluster(node_count=2)
    survivor, other = (node.mount for node in cluster.nodes)
    with h5py.File(other / "frames.h5", "w") as file:
        file["frames"] = range(100)
    with closing(sqlite3.connect(other / "rows.db")) as database:
        database.executescript("CREATE TABLE rows(value); INSERT INTO rows VALUES (7);")
    with open(other / "frames.h5") as file:  # The kernel releases HDF5's lock after the close.
        fcntl.flock(file, fcntl.LOCK_SH)
    cluster.power_off_node(1)
    wait_until(lambda: cluster.get_status()["state"] == "read_only", "the store is read-only")

    for _ in range(3):
        with h5py.File(survivor / "frames.h5", "r", locking=True) as file:
            assert list(file["frames"]) == list(range(100))
        with closing(sqlite3.connect(f"file:{survivor}/rows.db?mode=ro", uri=True)) as database:
            assert database.execute("SELECT value FROM rows").fetchall() == [(7,)]
    with open(survivor / "frames.h5") as file, pytest.raises(OSError) as error:
        fcntl.flock(file, fcntl.LOCK_EX)
    assert error.value.errno == errno.EROFS


def test_last_of_three_nodes_reads_and_stages_out_right_after_a_silent_death(start_cluster,
                                                                             tmp_path):
    cluster = start_cluster(node_count=3)
    survivor, other = (node.mount / "results" for node in cluster.nodes[:2])
    other.mkdir()
    names = [f"{index}.h5" for index in range(20)]
    for name in names:
        with h5py.File(other / name, "w") as file:
            file["name"] = name
        with open(other / name) as file:  # The kernel releases HDF5's lock after the close.
            fcntl.flock(file, fcntl.LOCK_SH)
    cluster.crash_daemon(2)
    cluster.wait_until_protected()
    cluster.power_off_node(1)

    for name in names:
        with h5py.File(survivor / name, "r", locking=True) as file:
            assert file["name"][()] == name.encode()
    result = cluster.run_command(0, "stage-out", "/results", tmp_path / "archive")
    assert result.returncode == 0, result.stderr
    for name in names:
        assert (tmp_path / "archive" / name).read_bytes() == (survivor / name).read_bytes()


def test_sqlite_reads_beside_a_persistent_journal_after_a_silent_death(start_cluster):
    cluster = start_cluster(node_count=2)
    path = cluster.nodes[0].mount / "rows.db"
    with closing(sqlite3.connect(path)) as database:
        database.executescript("PRAGMA journal_mode=PERSIST;"
                               "CREATE TABLE rows(value); INSERT INTO rows VALUES (7);")
    cluster.power_off_node(1)
    wait_until(lambda: cluster.get_status()["state"] == "read_only", "the store is read-only")
    with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as database:
        assert database.execute("SELECT value FROM rows").fetchall() == [(7,)]
