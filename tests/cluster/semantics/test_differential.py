"""Random operations through several clients must give the results and errnos of a local directory.

MAYFLY_DIFFERENTIAL_SEEDS sets the number of seeds. A failure prints the operations of its seed.
"""

import errno
import fcntl
import os
import random
from dataclasses import dataclass

import pytest

from support import differential_operations as operations
from support.client import Client
from support.system import PRELOAD_PREFIX

pytest_plugins = ["application_fixtures"]

SEED_COUNT = int(os.environ.get("MAYFLY_DIFFERENTIAL_SEEDS", 4))
OPERATION_COUNT = 4000
MAXIMUM_OPEN_FILE_COUNT = 12

NAMES = ["a", "b", "c", "d", "n" * 255]
# The sizes of a page, a block, a FUSE request and a chunk.
BOUNDARIES = [0, 4 << 10, 16 << 10, 1 << 20, 4 << 20]
OPEN_FLAG_PROBABILITIES = {
    os.O_CREAT: 0.5,
    os.O_EXCL: 0.1,
    os.O_TRUNC: 0.15,
    os.O_APPEND: 0.2,
    os.O_NOFOLLOW: 0.1,
    os.O_SYNC: 0.05,
}


@dataclass
class ClientPair:
    store: Client
    local: Client


@dataclass
class OpenFile:
    pair: ClientPair
    store_descriptor: int
    local_descriptor: int
    has_unpublished_writes: bool = False


def call_for_outcome(client, function, *arguments):
    """Returns the result of the call, or the name of its errno."""
    try:
        return client.call(function, *arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    except ValueError as error:  # Python's refusal to map an empty file.
        return str(error)


class DifferentialRun:
    def __init__(self, pairs, seed):
        self._pairs = pairs
        self._random = random.Random(seed)
        self._open_files = []
        self._recent_paths = ["a"]

    def run_operation(self):
        choice = self._random.random()
        if len(self._open_files) == MAXIMUM_OPEN_FILE_COUNT:
            file = self._open_files.pop(self._random.randrange(MAXIMUM_OPEN_FILE_COUNT))
            self._compare_descriptor_operation(file, os.close)
        elif choice < 0.1:
            self._compare_open(self._random.choice(self._pairs))
        elif choice < 0.55 and self._open_files:
            file = self._random.choice(self._open_files)
            self._compare_descriptor_operation(file, *self._choose_descriptor_operation())
        else:
            pair = self._random.choice(self._pairs)
            self.compare_path_operation(pair, *self._choose_path_operation())

    def compare_path_operation(self, pair, function, *arguments):
        self._begin_operation(pair, function, arguments)
        expected = call_for_outcome(pair.local, function, *arguments)
        assert call_for_outcome(pair.store, function, *arguments) == expected

    def _compare_descriptor_operation(self, file, function, *arguments):
        self._begin_operation(file.pair, function, (file.store_descriptor, *arguments))
        expected = call_for_outcome(file.pair.local, function, file.local_descriptor, *arguments)
        actual = call_for_outcome(file.pair.store, function, file.store_descriptor, *arguments)
        assert actual == expected
        if function in (operations.write_range, operations.write_sequentially):
            file.has_unpublished_writes = True

    def _compare_open(self, pair):
        path = self._choose_path()
        flags = self._random.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR])
        for flag, probability in OPEN_FLAG_PROBABILITIES.items():
            if self._random.random() < probability:
                flags |= flag
        self._begin_operation(pair, operations.open_file, (path, oct(flags)))
        actual, expected = (
            call_for_outcome(client, operations.open_file, f"{client.directory}/{path}", flags)
            for client in (pair.store, pair.local)
        )
        print(f"  = {actual}")
        if isinstance(actual, int) and isinstance(expected, int):
            self._open_files.append(OpenFile(pair, actual, expected))
            self._recent_paths = [path, *self._recent_paths[:5]]
        else:
            assert actual == expected

    def _begin_operation(self, pair, function, arguments):
        """Publishes the writes of other nodes. Those of the same node must be visible without."""
        for file in self._open_files:
            if file.has_unpublished_writes and file.pair.store.directory != pair.store.directory:
                file.pair.store.call(os.fsync, file.store_descriptor)
                file.has_unpublished_writes = False
        print(f"client {self._pairs.index(pair)}: {function.__name__}{arguments}")

    def _choose_path(self):
        if self._random.random() < 0.3:
            return self._random.choice(self._recent_paths)
        suffixes = {"": 96, "/": 1, "/.": 1, "/../a": 1, "/" + "n" * 256: 1}
        return self._choose_names() + self._random.choices(list(suffixes), suffixes.values())[0]

    def _choose_names(self):
        """Returns a path without "..", so that a symlink to it cannot leave the directory."""
        return "/".join(self._random.choices(NAMES, k=self._random.choice([1, 1, 1, 2, 2, 3])))

    def _choose_size(self):
        [boundary] = self._random.choices(BOUNDARIES, weights=[8, 6, 6, 1, 1])
        return abs(boundary + self._random.choice([0, 1, -1, self._random.randint(-5000, 5000)]))

    def _choose_data(self):
        """Returns the arguments of `operations.make_data`."""
        return self._random.getrandbits(16), self._choose_size()

    def _choose_attribute_operation(self):
        """Returns a function of a path or a descriptor, and its other arguments."""
        return self._random.choice([
            (os.chmod, 0o700 | self._random.getrandbits(6)),
            (operations.set_mtime, self._random.randrange(operations.MAXIMUM_EXPLICIT_MTIME_NS)),
        ])

    def _choose_path_operation(self):
        path = self._choose_path()
        set_attribute, value = self._choose_attribute_operation()
        open_mode = self._random.choice(["wb", "ab", "xb", "r+b"])
        return self._random.choice([
            (os.mkdir, path),
            (os.rmdir, path),
            (os.unlink, path),
            (os.symlink, self._choose_names(), path),
            (operations.link_entry, self._choose_path(), path),
            (os.readlink, path),
            (os.access, path, os.X_OK),
            (set_attribute, path, value),
            (operations.rename_entry, path, self._choose_path(), 0),
            (operations.rename_entry, path, self._choose_path(), operations.RENAME_NOREPLACE),
            (operations.change_size, path, self._choose_size()),
            (operations.get_status, path, True),
            (operations.get_status, path, False),
            (operations.list_directory, os.path.dirname(path) or "."),
            (operations.read_whole_file, path),
            (operations.write_whole_file, path, open_mode, *self._choose_data()),
        ])

    def _choose_descriptor_operation(self):
        offset, size = self._choose_size(), self._choose_size()
        lock = self._random.choice(
            [fcntl.LOCK_SH | fcntl.LOCK_NB, fcntl.LOCK_EX | fcntl.LOCK_NB, fcntl.LOCK_UN]
        )
        return self._random.choice([
            self._choose_attribute_operation(),
            (os.ftruncate, size),
            (os.fsync,),
            (os.lseek, offset, self._random.choice([os.SEEK_SET, os.SEEK_CUR])),
            (os.lseek, -offset, os.SEEK_END),
            (operations.change_flock, lock),
            (fcntl.lockf, lock, size, offset),
            (operations.get_status,),
            (operations.read_sequentially, size),
            (operations.write_sequentially, *self._choose_data()),
            (operations.read_range, offset, size),
            (operations.write_range, offset, *self._choose_data()),
            (operations.read_mapping,),
            (operations.write_mapping, offset, *self._choose_data()),
        ])


def compare_random_operations(clients, start_client, tmp_path, seed):
    local_directory = tmp_path / "local"
    local_directory.mkdir()
    pairs = [ClientPair(client, start_client(local_directory)) for client in clients]
    run = DifferentialRun(pairs, seed)
    for _ in range(OPERATION_COUNT):
        run.run_operation()
    for pair in pairs:
        run.compare_path_operation(pair, operations.describe_tree)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_operations_match_a_local_directory(clients, start_client, tmp_path, seed):
    compare_random_operations(clients, start_client, tmp_path, seed)


@pytest.mark.parametrize("store_options", [["--write-behind"]], ids=["on"])
def test_write_behind_is_invisible_on_its_own_node(application_store, start_client, tmp_path):
    clients = [start_client(application_store.mounts[0], prefix) for prefix in [(), PRELOAD_PREFIX]]
    compare_random_operations(clients, start_client, tmp_path, seed=0)


def test_seek_sees_a_truncate_that_follows_local_growth(clients):
    """The shortest form of a failure that the random operations have found."""
    writer, other = clients[:2]
    descriptor = writer.call(os.open, "file", os.O_WRONLY | os.O_CREAT)
    writer.call(os.write, descriptor, bytes(8000))
    writer.call(os.fsync, descriptor)
    other.call(os.truncate, "file", 4000)
    assert writer.call(os.lseek, descriptor, 0, os.SEEK_END) == 4000
