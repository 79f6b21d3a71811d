"""Readers, pollers and openers on every node may see only what a local directory could show.

MAYFLY_DIFFERENTIAL_SEEDS sets the number of seeds. A seed fixes the mutations and each observer's
choices, but not their interleaving. A failure prints the steps of its seed.
"""

import os
import random
import time

import pytest

from support import concurrent_operations as operations
from support.concurrent_history import History, Step, read_state
from support.concurrent_operations import DATA_NAME, LINK_NAMES, choose_length, choose_offset
from support.posix import KEEP_SIZE, KIB, MIB, PUNCH_HOLE, ZERO_RANGE, open_descriptor
from support.system import PRELOAD_PREFIX

pytest_plugins = ["application_fixtures"]

SEED_COUNT = int(os.environ.get("MAYFLY_DIFFERENTIAL_SEEDS", 3))
STEP_COUNT = 300
WRITER_RANKS = [0, 0, 1]
# Node 3 has only read-only descriptors, so its sizes must include unpublished writes.
OBSERVER_RANKS = [0, 1, 2, 2, 3, 3]
READ_ONLY_RANK = 3


class MutationRun:
    """Applies random steps to the store through `writers`, and to a local directory."""

    def __init__(self, writers, local_client, generator):
        self._writers = writers
        self._local_client = local_client
        self._random = generator
        self._value = 0
        self.steps = [Step("setup", 0, 0, read_state(local_client.directory))]

    def run_random_step(self):
        self._value = self._value % 255 + 1
        weights = {
            self._write_range: 4,
            self._append_concurrently: 4,
            self._write_and_allocate_concurrently: 2,
            self._allocate_range: 2,
            self._truncate_data: 2,
            self._store_into_mapping: 1,
            self._publish_writes: 3,
            self._change_entry: 3,
        }
        self._random.choices(list(weights), weights.values())[0]()

    def _run_step(self, calls, **properties):
        """`calls` maps the index of a writer to a function and its arguments."""
        description = f"step {len(self.steps)}: " + ", ".join(
            f"writer {index} {function.__name__}{tuple(arguments)}"
            for index, (function, *arguments) in calls.items()
        )
        print(description)
        begin_time = time.monotonic()
        for index, call in calls.items():
            self._writers[index].start_call(*call)
        results = [self._writers[index].finish_call() for index in calls]
        end_time = time.monotonic()
        assert results == [self._local_client.call(*call) for call in calls.values()]
        state = read_state(self._local_client.directory)
        properties.setdefault("is_published", self.steps[-1].is_published)
        self.steps.append(Step(description, begin_time, end_time, state, **properties))

    def _choose_writer(self):
        return self._random.randrange(len(self._writers))

    def _choose_writers(self):
        count = len(self._writers)
        return self._random.sample(range(count), self._random.randint(1, count))

    def _choose_flags(self):
        return self._random.choice([os.O_WRONLY, os.O_RDWR])

    def _choose_range(self):
        is_at_end = self._random.random() < 0.3
        offset = self.steps[-1].state.size if is_at_end else choose_offset(self._random)
        return offset, choose_length(self._random)

    def _write_range(self):
        call = (operations.write_range, self._choose_flags(), *self._choose_range(), self._value)
        self._run_step({self._choose_writer(): call}, is_published=False)

    def _append_concurrently(self):
        calls = {
            index: (operations.write_range, self._choose_flags() | os.O_APPEND, 0,
                    choose_length(self._random), self._value)
            for index in self._choose_writers()
        }
        self._run_step(calls, is_published=False)

    def _write_and_allocate_concurrently(self):
        offset, length = self._choose_range()
        allocator, *indexes = self._random.sample(range(len(self._writers)), len(self._writers))
        calls = {allocator: (operations.allocate_data, self._choose_flags(), 0, offset, 3 * length)}
        for slab_index, index in enumerate(indexes):
            calls[index] = (operations.write_range, self._choose_flags(),
                            offset + slab_index * length, length, self._value)
        self._run_step(calls, is_published=False, exposes_holes=True)

    def _allocate_range(self):
        mode = self._random.choice([0, KEEP_SIZE, KEEP_SIZE | PUNCH_HOLE, ZERO_RANGE])
        call = (operations.allocate_data, self._choose_flags(), mode, *self._choose_range())
        self._run_step({self._choose_writer(): call}, is_published=False)

    def _truncate_data(self):
        call = (operations.truncate_data, self._choose_flags(), choose_offset(self._random))
        if self._random.random() < 0.2:
            call = (operations.open_with_truncation,)
        self._run_step({self._choose_writer(): call})

    def _store_into_mapping(self):
        self._publish_writes()
        size = self.steps[-1].state.size
        if size > 0:
            offset = choose_offset(self._random) % size
            length = min(choose_length(self._random), size - offset)
            call = (operations.store_into_mapping, offset, length, self._value)
            self._run_step({self._choose_writer(): call})

    def _publish_writes(self):
        functions = [operations.sync_descriptors, operations.close_descriptors]
        calls = {index: (self._random.choice(functions),) for index in range(len(self._writers))}
        self._run_step(calls, is_published=True)

    def _change_entry(self):
        names = self.steps[-1].state.names
        name, other_name = self._random.sample(LINK_NAMES, 2)
        if self._random.random() < 0.3:
            call = (operations.replace_version, str(len(self.steps)))
        elif name not in names:
            call = (os.link, DATA_NAME, name)
        elif other_name not in names:
            call = (os.rename, name, other_name)
        else:
            call = (os.unlink, name)
        index = self._choose_writer()
        self._run_step({index: call}, entry_change_rank=WRITER_RANKS[index])


def start_observers(observers, generator, stop_path):
    """Returns the ranks that can have writable descriptors."""
    writable_ranks = set(WRITER_RANKS)
    for observer, rank in zip(observers, OBSERVER_RANKS):
        flags = os.O_RDONLY
        if rank != READ_ONLY_RANK and generator.random() < 0.4:
            flags = os.O_RDWR
            writable_ranks.add(rank)
        # One kind of call can refresh a cache and so hide that another kind does not.
        method_count = generator.choice([2, 4, len(operations.OBSERVER_METHODS)])
        methods = generator.sample(operations.OBSERVER_METHODS, method_count)
        print(f"observer on node {rank}: {observer.command_prefix}, flags {flags}, {methods}")
        observer.start_call(
            operations.record_observations, flags, methods, generator.getrandbits(32), stop_path)
    return writable_ranks


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_concurrent_observations_match_a_local_directory(
    application_store, start_client, client_layout, tmp_path, seed
):
    generator = random.Random(f"{client_layout} {seed}")
    prefixes = {"fuse": [()], "preload": [PRELOAD_PREFIX], "mixed": [(), PRELOAD_PREFIX]}
    writers, observers = (
        [start_client(application_store.mounts[rank], generator.choice(prefixes[client_layout]))
         for rank in ranks]
        for ranks in (WRITER_RANKS, OBSERVER_RANKS)
    )
    print("writers:", [writer.command_prefix for writer in writers])
    (tmp_path / "local").mkdir()
    local_client = start_client(tmp_path / "local")
    for client in (writers[0], local_client):
        client.call(operations.create_files)
    for client in writers + observers:
        client.call(operations.close_descriptors)  # Waits until the client has loaded its modules.

    run = MutationRun(writers, local_client, generator)
    writable_ranks = start_observers(observers, generator, tmp_path / "stop")
    for _ in range(STEP_COUNT):
        run.run_random_step()
    (tmp_path / "stop").touch()

    history = History(run.steps)
    violations = []
    for observer, rank in zip(observers, OBSERVER_RANKS):
        observations = observer.finish_call()
        print(f"{len(observations)} observations on node {rank}")
        violations += history.find_violations(observations, rank, rank in writable_ranks)
    assert not violations, f"{len(violations)} violations:\n" + "\n".join(violations[:20])


def count_zeros_until_stopped(stop_path):
    zero_count = 0
    with open_descriptor(DATA_NAME, os.O_RDONLY) as descriptor:
        while not os.path.exists(stop_path):
            zero_count += os.pread(descriptor, MIB, 0).count(0)
    return zero_count


def grow_and_truncate_repeatedly():
    with open_descriptor(DATA_NAME, os.O_WRONLY | os.O_APPEND) as descriptor:
        for _ in range(200):
            os.write(descriptor, b"x" * (900 * KIB))
            os.truncate(DATA_NAME, 64 * KIB)
            os.write(descriptor, b"x" * (900 * KIB))
            operations.open_with_truncation()


def test_reads_during_truncates_return_no_zeros(clients, tmp_path):
    """The shortest form of a failure that the random steps have found."""
    clients[0].call(operations.create_files)
    for reader in clients[1:]:
        reader.start_call(count_zeros_until_stopped, tmp_path / "stop")
    clients[0].call(grow_and_truncate_repeatedly)
    (tmp_path / "stop").touch()
    assert [reader.finish_call() for reader in clients[1:]] == [0, 0, 0]
