"""flock and fcntl locks between nodes. One process is a separate lock owner on each mount."""

import concurrent.futures
import errno
import fcntl
import mmap
import os
import signal
import struct
import subprocess
import sys

import pytest

from support.posix import expect_errno, map_file, open_descriptor, run_in_parallel
from support.store import Store

pytest_plugins = ["posix_fixtures"]

FLOCK_STRUCT = struct.Struct("hhqqi4x")


@pytest.fixture
def descriptors(paths):
    descriptors = [os.open(path, os.O_RDWR | os.O_CREAT) for path in paths]
    yield descriptors
    for descriptor in descriptors:
        os.close(descriptor)


def call_ofd_lock(descriptor, command, start, length):
    """Runs `command` for a write lock, and returns the resulting lock type."""
    lock = FLOCK_STRUCT.pack(fcntl.F_WRLCK, os.SEEK_SET, start, length, 0)
    return FLOCK_STRUCT.unpack(fcntl.fcntl(descriptor, command, lock))[0]


def start_python(script, path):
    """Runs `script` in a new process that has `path` open as `file`."""
    preamble = "import fcntl, signal, sys; file = open(sys.argv[1], 'r+'); "
    return subprocess.Popen([sys.executable, "-c", preamble + script, path],
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE)


@pytest.mark.parametrize("set_lock", [fcntl.flock, fcntl.lockf])
def test_shared_locks_exclude_only_a_writer(descriptors, set_lock):
    for reader in descriptors[:2]:
        set_lock(reader, fcntl.LOCK_SH | fcntl.LOCK_NB)
    for reader in descriptors[:2]:
        with expect_errno(errno.EAGAIN):
            set_lock(descriptors[2], fcntl.LOCK_EX | fcntl.LOCK_NB)
        set_lock(reader, fcntl.LOCK_UN)
    set_lock(descriptors[2], fcntl.LOCK_EX | fcntl.LOCK_NB)


@pytest.mark.parametrize("length", [50, 0], ids=["range", "to_end"])
def test_getlk_reports_the_conflicting_range(descriptors, length):
    def find_conflict(start):
        query = FLOCK_STRUCT.pack(fcntl.F_RDLCK, os.SEEK_SET, start, 1, 0)
        return FLOCK_STRUCT.unpack(fcntl.fcntl(descriptors[1], fcntl.F_GETLK, query))

    fcntl.lockf(descriptors[0], fcntl.LOCK_EX, length, 100)
    assert find_conflict(99)[0] == fcntl.F_UNLCK
    assert find_conflict(149) == (fcntl.F_WRLCK, os.SEEK_SET, 100, length, os.getpid())


def test_closing_any_descriptor_drops_posix_locks_but_not_flock(paths, descriptors):
    fcntl.lockf(descriptors[0], fcntl.LOCK_EX)
    fcntl.flock(descriptors[0], fcntl.LOCK_EX)
    paths[0].open("rb").close()
    os.close(os.dup(descriptors[0]))
    fcntl.lockf(descriptors[1], fcntl.LOCK_EX | fcntl.LOCK_NB)
    with expect_errno(errno.EAGAIN):
        fcntl.flock(descriptors[1], fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_flock_is_free_as_soon_as_close_returns(paths):
    paths[0].touch()
    for path in paths * 50:
        for flags, operation in [(os.O_RDONLY, fcntl.LOCK_SH), (os.O_RDWR, fcntl.LOCK_EX)]:
            with open_descriptor(path, flags) as descriptor:
                fcntl.flock(descriptor, operation | fcntl.LOCK_NB)  # Raises on a conflict.


def test_ofd_lock_ends_with_its_descriptor_and_no_other(paths, descriptors):
    """The kernel often gives a new descriptor the owner id of the one that was just closed."""
    for _ in range(100):
        with open_descriptor(paths[0], os.O_RDWR) as descriptor:
            call_ofd_lock(descriptor, fcntl.F_OFD_SETLK, 0, 2)
            os.pwrite(descriptor, b"x", 0)
        with open_descriptor(paths[0], os.O_RDWR) as descriptor:
            call_ofd_lock(descriptor, fcntl.F_OFD_SETLK, 1, 1)
            os.close(os.dup(descriptor))
            assert call_ofd_lock(descriptors[1], fcntl.F_OFD_GETLK, 0, 1) == fcntl.F_UNLCK
        assert call_ofd_lock(descriptors[1], fcntl.F_OFD_GETLK, 0, 0) == fcntl.F_UNLCK
    call_ofd_lock(descriptors[0], fcntl.F_OFD_SETLK, 0, 0)
    paths[0].open("rb").close()
    with expect_errno(errno.EAGAIN):
        call_ofd_lock(descriptors[1], fcntl.F_OFD_SETLK, 0, 0)


@pytest.mark.sanitizer
@pytest.mark.parametrize("set_lock, workers_per_node", [(fcntl.flock, 2), (fcntl.lockf, 1)])
def test_locked_read_modify_write_loses_no_update(paths, set_lock, workers_per_node):
    def extend_file(path):
        with open_descriptor(path, os.O_RDWR | os.O_CREAT) as descriptor:
            for _ in range(50):
                set_lock(descriptor, fcntl.LOCK_EX)
                count = int(os.pread(descriptor, 1000, 0) or 0) + 1
                os.pwrite(descriptor, b"%*d" % (count // 2, count), 0)
                set_lock(descriptor, fcntl.LOCK_UN)

    run_in_parallel(extend_file, paths * workers_per_node)
    assert int(paths[0].read_bytes()) == 50 * len(paths) * workers_per_node


@pytest.mark.sanitizer
@pytest.mark.parametrize("lock_length", [None, 0, 1], ids=["flock", "whole_file", "one_byte"])
def test_locked_counter_in_a_mapping_loses_no_update(paths, descriptors, lock_length):
    """No process calls `msync`, and readers take shared locks."""
    def set_lock(descriptor, operation):
        if lock_length is None:
            fcntl.flock(descriptor, operation)
        else:
            fcntl.lockf(descriptor, operation, lock_length)

    def increment_counter(descriptor):
        with mmap.mmap(descriptor, 0) as mapping:
            for _ in range(40):
                set_lock(descriptor, fcntl.LOCK_EX)
                mapping[0] = count = mapping[0] + 1
                set_lock(descriptor, fcntl.LOCK_UN)
                set_lock(descriptor, fcntl.LOCK_SH)
                assert mapping[0] >= count
                set_lock(descriptor, fcntl.LOCK_UN)

    os.ftruncate(descriptors[0], 1)
    run_in_parallel(increment_counter, descriptors)
    assert paths[0].read_bytes() == bytes([40 * len(paths)])


def test_taking_a_lock_refreshes_a_mapping(paths, descriptors):
    paths[0].write_bytes(b"old")
    with map_file(paths[1]) as mapping:
        assert mapping[:] == b"old"
        fcntl.lockf(descriptors[0], fcntl.LOCK_EX)
        os.pwrite(descriptors[0], b"new", 0)
        fcntl.lockf(descriptors[0], fcntl.LOCK_UN)
        fcntl.lockf(descriptors[1], fcntl.LOCK_SH)
        assert mapping[:] == b"new"


@pytest.mark.sanitizer
@pytest.mark.parametrize("function", ["flock", "lockf"])
def test_signal_interrupts_a_waiting_lock(paths, descriptors, function):
    getattr(fcntl, function)(descriptors[0], fcntl.LOCK_EX)
    script = f"signal.setitimer(signal.ITIMER_REAL, 0.3); fcntl.{function}(file, fcntl.LOCK_EX)"
    with start_python(script, paths[1]) as waiter:
        try:
            assert waiter.wait(timeout=60) == -signal.SIGALRM
        finally:
            getattr(fcntl, function)(descriptors[0], fcntl.LOCK_UN)


@pytest.mark.parametrize("function", ["flock", "lockf"])
def test_killed_process_releases_its_lock(paths, descriptors, function):
    script = f"fcntl.{function}(file, fcntl.LOCK_EX); print(flush=True); input()"
    with start_python(script, paths[0]) as holder:
        holder.stdout.readline()
        with expect_errno(errno.EAGAIN):
            getattr(fcntl, function)(descriptors[1], fcntl.LOCK_EX | fcntl.LOCK_NB)
        holder.kill()
    getattr(fcntl, function)(descriptors[1], fcntl.LOCK_EX | fcntl.LOCK_NB)


def check_cycle_of_ofd_lock_waits(descriptors):
    """Each description holds one byte and waits for the other, until another thread unlocks."""
    for index in (0, 1):
        call_ofd_lock(descriptors[index], fcntl.F_OFD_SETLK, index, 1)
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        waits = [pool.submit(call_ofd_lock, descriptors[index], fcntl.F_OFD_SETLKW, 1 - index, 1)
                 for index in (0, 1)]
        concurrent.futures.wait(waits, timeout=4)
        for index in (0, 1):
            unlock = FLOCK_STRUCT.pack(fcntl.F_UNLCK, os.SEEK_SET, index, 1, 0)
            fcntl.fcntl(descriptors[index], fcntl.F_OFD_SETLK, unlock)
        assert [wait.result() for wait in waits] == [fcntl.F_WRLCK] * 2


@pytest.mark.skipif(os.geteuid() != 0, reason="Yama may hide the system call from the daemon")
def test_cycle_of_ofd_lock_waits_gives_no_edeadlk(descriptors):
    check_cycle_of_ofd_lock_waits(descriptors)


@pytest.mark.skipif(os.geteuid() != 0, reason="dropping a capability needs root")
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="the daemon cannot tell an OFD lock from a process's lock")
def test_cycle_of_hidden_ofd_lock_waits_gives_no_edeadlk(tmp_path):
    """Without CAP_SYS_PTRACE, as under Yama, the daemon may not read /proc/TID/syscall."""
    with Store(tmp_path / "store") as store:
        store.command_prefix = ("setpriv", "--bounding-set=-sys_ptrace")
        store.start(2)
        with open(store.mounts[0] / "f", "w") as first, open(store.mounts[1] / "f", "r+") as second:
            try:
                check_cycle_of_ofd_lock_waits([first.fileno(), second.fileno()])
            except OSError as error:
                if error.errno != errno.EDEADLK:
                    raise
                pytest.fail("F_OFD_SETLKW gave EDEADLK")


@pytest.mark.sanitizer
@pytest.mark.parametrize("nodes", [(0, 0), (0, 1, 2)], ids=["one_node", "three_nodes"])
def test_one_process_of_a_deadlock_gets_edeadlk(directories, nodes):
    """Each process locks its own file and then waits for that of the next."""
    script = ("fcntl.lockf(file, fcntl.LOCK_EX); print(flush=True)\n"
              "try: fcntl.lockf(open(input(), 'r+'), fcntl.LOCK_EX)\n"
              "except OSError as error: sys.exit(error.errno)")
    processes = []
    try:
        for index, node in enumerate(nodes):
            (directories[node] / str(index)).touch()
            processes.append(start_python(script, directories[node] / str(index)))
            processes[-1].stdout.readline()
        for index, (node, process) in enumerate(zip(nodes, processes)):
            with process.stdin:
                process.stdin.write(bytes(directories[node] / str((index + 1) % len(nodes))))
        exit_codes = sorted(process.wait(timeout=60) for process in processes)
        assert exit_codes == [0] * (len(nodes) - 1) + [errno.EDEADLK]
    finally:
        for process in processes:
            with process:
                process.kill()
