"""Python's threads, child processes and locks on shared files."""

import concurrent.futures
import fcntl
import multiprocessing
import os
import signal
import subprocess

import pytest

from support.client import call_concurrently, read_file, write_file

pytest_plugins = ["application_fixtures"]

RECORD_COUNT = 64
INCREMENT_COUNT = 50


def make_record(index):
    return b"%06d " % index * 3001


def write_record(index):
    write_file("records", make_record(index), "r+b", index * len(make_record(index)))


def write_records_in_pool(start_method):
    if start_method == "thread":
        pool = concurrent.futures.ThreadPoolExecutor(4)
    else:
        pool = concurrent.futures.ProcessPoolExecutor(4, multiprocessing.get_context(start_method))
    with pool, open("records", "wb"):
        list(pool.map(write_record, range(RECORD_COUNT)))


@pytest.mark.parametrize("start_method", ["thread", "fork", "spawn", "forkserver"])
def test_pool_writes_one_file(clients, start_method):
    writer, reader = clients[:2]
    writer.call(write_records_in_pool, start_method)
    assert reader.call(read_file, "records") == b"".join(map(make_record, range(RECORD_COUNT)))


def write_log_with_children():
    with open("log", "wb", buffering=0) as log:
        log.write(b"parent\n")
        child = multiprocessing.get_context("fork").Process(target=log.write, args=[b"fork\n"])
        child.start()
        child.join()
        subprocess.run(["echo", "subprocess"], stdout=log, check=True)
        log.write(b"parent\n")
        redirection = [(os.POSIX_SPAWN_DUP2, log.fileno(), 1)]
        os.waitpid(os.posix_spawnp("echo", ["echo", "spawn"], {}, file_actions=redirection), 0)
        log.write(b"parent\n")


def test_children_share_the_offset_of_an_inherited_descriptor(clients):
    writer, reader = clients[:2]
    writer.call(write_log_with_children)
    assert reader.call(read_file, "log") == b"parent\nfork\nsubprocess\nparent\nspawn\nparent\n"


def increment_counter(_client_index, lock_file):
    for _ in range(INCREMENT_COUNT):
        with open("counter", "r+b", buffering=0) as file:
            file.read()  # Caches a value that taking the lock must discard.
            lock_file(file, fcntl.LOCK_EX)
            value = int(os.pread(file.fileno(), 100, 0))
            os.pwrite(file.fileno(), b"%d" % (value + 1), 0)


def lock_with_timeout(lock_file, descriptor, timeout_seconds):
    def raise_timeout(*_signal_info):
        raise TimeoutError

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.setitimer(signal.ITIMER_REAL, timeout_seconds)
    lock_file(descriptor, fcntl.LOCK_EX)
    signal.setitimer(signal.ITIMER_REAL, 0)


@pytest.mark.sanitizer
@pytest.mark.parametrize("lock_file", [fcntl.flock, fcntl.lockf])
class TestLocks:
    def test_lock_protects_a_counter(self, clients, lock_file):
        clients[0].call(write_file, "counter", b"0")
        call_concurrently(clients, increment_counter, lock_file)
        assert int(clients[0].call(read_file, "counter")) == INCREMENT_COUNT * len(clients)

    def test_wait_ends_with_a_signal_or_the_death_of_the_holder(self, clients, lock_file):
        holder, waiter = clients[:2]
        holder.call(lock_file, holder.call(os.open, "lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
        descriptor = waiter.call(os.open, "lock", os.O_RDWR)
        with pytest.raises(TimeoutError):
            waiter.call(lock_with_timeout, lock_file, descriptor, 0.3)

        waiter.start_call(lock_with_timeout, lock_file, descriptor, 60)
        holder.kill_process()
        waiter.finish_call()
