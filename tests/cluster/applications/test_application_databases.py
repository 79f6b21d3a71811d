"""Embedded databases. Those that use a mapping as shared memory work on one node at a time."""

import contextlib
import errno
import fcntl
import os
import re
import subprocess
import sys

import lmdb
import pytest

from support.system import PRELOAD_PREFIX

pytest_plugins = ["posix_fixtures"]
pytestmark = pytest.mark.parametrize(
    "command_prefix", [(), PRELOAD_PREFIX], ids=["fuse", "preload"])

# Each line of the input is a count of rows to commit, and is answered with the number of rows in
# the database or with an error.
SERVER_LOOP = """
for line in sys.stdin:
    try:
        print(commit_rows(int(line)), flush=True)
    except Error as error:
        print("error:", error, flush=True)
"""

SQLITE_CLIENT = """
import sys
from sqlite3 import Error, connect
connection = connect(sys.argv[1], timeout=float(sys.argv[3]), isolation_level=None)

def commit_rows(row_count):
    if not connection.execute("pragma table_info(results)").fetchall():
        connection.execute(f"pragma journal_mode={sys.argv[2]}")
        connection.execute("create table results(payload)")
    for _ in range(row_count):
        connection.execute("insert into results values(randomblob(3000))")
    assert connection.execute("pragma integrity_check").fetchone() == ("ok",)
    return connection.execute("select count(*) from results").fetchone()[0]
""" + SERVER_LOOP

# Prints the number of its commits, each of which has a connection of its own.
SQLITE_RECONNECTING_CLIENT = """
import contextlib, random, sqlite3, sys, time
commit_count, deadline = 0, time.monotonic() + 4
while time.monotonic() < deadline:
    with contextlib.closing(sqlite3.connect(sys.argv[1], 1, isolation_level=None)) as connection:
        with contextlib.suppress(sqlite3.Error):
            connection.execute("insert into results values(1)")
            commit_count += 1
    time.sleep(random.random() * 0.03)
print(commit_count)
"""

LMDB_CLIENT = """
import functools, os, sys
from lmdb import Environment, Error
open_database = functools.cache(lambda: Environment(sys.argv[1]))

def commit_rows(row_count):
    for _ in range(row_count):
        with open_database().begin(write=True) as transaction:
            transaction.put(os.urandom(16), os.urandom(3000))
    return open_database().stat()["entries"]
""" + SERVER_LOOP


def start_client(command_prefix, script, *arguments):
    return subprocess.Popen([*command_prefix, sys.executable, "-c", script, *arguments], text=True,
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def commit_rows(clients, row_count):
    """Makes all `clients` commit at the same time, and returns their answers."""
    for client in clients:
        print(row_count, file=client.stdin, flush=True)
    return [client.stdout.readline().strip() for client in clients]


def test_sqlite_with_a_rollback_journal_works_on_all_nodes(paths, command_prefix):
    with contextlib.ExitStack() as stack:
        clients = [
            stack.enter_context(start_client(command_prefix, SQLITE_CLIENT, path, "delete", "300"))
            for path in paths
        ]
        assert commit_rows(clients[:1], 0) == ["0"]
        assert all(answer.isdigit() for answer in commit_rows(clients, 20))
        assert commit_rows(clients, 0) == ["60"] * 3


@pytest.mark.sanitizer
@pytest.mark.parametrize("script, expected_error", [
    pytest.param(SQLITE_CLIENT, "database is locked|locking protocol", id="sqlite_wal"),
    pytest.param(LMDB_CLIENT, os.strerror(errno.ENOLCK), id="lmdb"),
])
def test_shared_memory_works_on_one_node_at_a_time(paths, command_prefix, script, expected_error):
    def start_on_node(node_index, timeout_seconds=300):
        return start_client(command_prefix, script, paths[node_index], "wal", str(timeout_seconds))

    with start_on_node(0) as second:
        with start_on_node(0) as first:
            assert commit_rows([first], 1) == ["1"]
            assert all(answer.isdigit() for answer in commit_rows([first, second], 20))
        with start_on_node(1, timeout_seconds=0) as remote:
            assert re.search(expected_error, commit_rows([remote], 1)[0])
        assert commit_rows([second], 1) == ["42"]
    for node_index, expected in [(1, "43"), (2, "44"), (0, "45")]:
        with start_on_node(node_index) as client:
            assert commit_rows([client], 1) == [expected]


def test_short_wal_connections_on_all_nodes_lose_no_commit(paths, command_prefix):
    def count_rows():
        with start_client(command_prefix, SQLITE_CLIENT, paths[0], "wal", "300") as client:
            return int(commit_rows([client], 0)[0])

    assert count_rows() == 0
    clients = [start_client(command_prefix, SQLITE_RECONNECTING_CLIENT, path) for path in paths]
    assert 0 < sum(int(client.communicate()[0]) for client in clients) <= count_rows()


def test_process_that_joins_as_the_last_user_leaves_reserves_the_file(paths, command_prefix):
    """The test takes the lock of such an LMDB process, which skips the initialization."""
    lmdb.open(str(paths[0])).close()
    with open(paths[1] / "lock.mdb", "r+b") as lock_file:
        fcntl.lockf(lock_file, fcntl.LOCK_SH, 1)
        with start_client(command_prefix, LMDB_CLIENT, paths[2]) as remote:
            assert os.strerror(errno.ENOLCK) in commit_rows([remote], 1)[0]
    with start_client(command_prefix, LMDB_CLIENT, paths[2]) as client:
        assert commit_rows([client], 1) == ["1"]
