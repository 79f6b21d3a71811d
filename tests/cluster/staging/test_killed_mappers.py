"""A preloaded process that dies with unsynced stores in a mapping makes the file partial, also if
its pages have been written back before. Other deaths beside a mapping mark nothing."""

import signal
import sys

import pytest

from support.expected_failures import require_success
from support.posix import CACHED_MODE
from support.staging import read_failures, read_report

# Python's mmap would keep a duplicate of the descriptor.
CASES = """
import ctypes, os, subprocess, sys, time
from mmap import MAP_SHARED, PAGESIZE, PROT_READ, PROT_WRITE

SIZE = 4 * PAGESIZE
MS_SYNC = 4
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p

def open_file():
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    if os.fstat(descriptor).st_size == 0:
        os.ftruncate(descriptor, SIZE)
    return descriptor

def map_file(descriptor=None, protection=PROT_READ | PROT_WRITE, keeps_descriptor=False):
    descriptor = descriptor or open_file()
    address = libc.mmap(None, SIZE, protection, MAP_SHARED, descriptor, 0)
    if not keeps_descriptor:
        os.close(descriptor)
    return address

def store_bytes(address):
    ctypes.memmove(address, b"half", 4)
    return address

def unmap_pages(address, *indexes):
    for index in indexes:
        assert libc.munmap(ctypes.c_void_p(address + index * PAGESIZE), 1) == 0
    return address

def unprotect_mapping(address):
    assert libc.mprotect(ctypes.c_void_p(address), SIZE, PROT_READ | PROT_WRITE) == 0
    return address

def write_back_pages():
    subprocess.run(["cat", path], stdout=subprocess.DEVNULL, check=True)

def kill_process(writes_back=True):
    if writes_back:
        write_back_pages()
    os.kill(os.getpid(), int(sys.argv[1]))
    time.sleep(60)

def start_child(function):
    if (child := os.fork()) == 0:
        try:
            function()
        except BaseException:
            sys.excepthook(*sys.exc_info())
        os._exit(0)
    return child

def run_in_child(function):
    descriptor = open_file()
    os.waitpid(start_child(lambda: function(descriptor)), 0)
    os.close(descriptor)

def run_beside_killed_reader(write_file, **options):
    descriptor, mapped, written = open_file(), os.pipe(), os.pipe()
    reader = start_child(lambda: (map_file(descriptor, **options), os.write(mapped[1], b"x"),
                                  os.read(written[0], 1), kill_process()))
    os.read(mapped[0], 1)
    write_file(descriptor)
    os.write(written[1], b"x")
    os.waitpid(reader, 0)

def write_through_mapping(descriptor):
    libc.munmap(ctypes.c_void_p(store_bytes(map_file(descriptor))), SIZE)

def write_through_inherited_mapping(_):
    address, unmapped = map_file(), os.pipe()
    child = start_child(lambda: (os.read(unmapped[0], 1),
                                 unmap_pages(store_bytes(address), 0, 1, 2, 3)))
    unmap_pages(address, 0, 1, 2, 3)
    os.write(unmapped[1], b"x")
    os.waitpid(child, 0)

def fork_with_other_mappings():
    descriptors = [os.open(f"{path}.{index}", os.O_RDWR | os.O_CREAT) for index in range(2)]
    addresses = [map_file(descriptor) for descriptor in descriptors]
    os.waitpid(start_child(lambda: None), 0)
    for index, address in enumerate(addresses):
        unmap_pages(address, 0, 1, 2, 3)
        os.unlink(f"{path}.{index}")

PARTIAL = {
    "child_after_other_mappings": lambda: (fork_with_other_mappings(), run_in_child(
        lambda descriptor: (store_bytes(map_file(descriptor, keeps_descriptor=True)),
                            kill_process()))),
    "second_mapping": lambda: (store_bytes(map_file()), map_file(), kill_process()),
    "next_window": lambda: (address := store_bytes(map_file()), map_file(),
                            unmap_pages(address, 0, 1, 2, 3), kill_process()),
    "child": lambda: run_in_child(lambda descriptor: (
        store_bytes(map_file(descriptor)), kill_process())),
    "child_with_descriptor": lambda: run_in_child(lambda descriptor: (
        store_bytes(map_file(descriptor, keeps_descriptor=True)), kill_process())),
    "dirty_child_with_descriptor": lambda: run_in_child(lambda descriptor: (
        store_bytes(map_file(descriptor, keeps_descriptor=True)), kill_process(False))),
    "beside_idle_opener": lambda: run_in_child(lambda descriptor: (
        os.close(descriptor), store_bytes(map_file()), kill_process())),
    "unprotected": lambda: (store_bytes(unprotect_mapping(map_file(protection=PROT_READ))),
                            kill_process()),
    "without_first_page": lambda: (store_bytes(unmap_pages(map_file(), 0) + PAGESIZE),
                                   kill_process()),
    "without_last_page": lambda: (store_bytes(unmap_pages(map_file(), 3)), kill_process()),
    "only_last_page": lambda: (store_bytes(unmap_pages(map_file(), 1, 0, 2) + 3 * PAGESIZE),
                               kill_process()),
}
COMPLETE = {
    "unmapped_in_pieces": lambda: (unmap_pages(store_bytes(map_file()), 1, 3, 0, 2),
                                   kill_process()),
    "unprotected_and_unmapped": lambda: (unmap_pages(store_bytes(unprotect_mapping(
        map_file(protection=PROT_READ))), 0, 1, 2, 3), kill_process()),
    "synced": lambda: (libc.msync(ctypes.c_void_p(store_bytes(map_file())), SIZE, MS_SYNC),
                       kill_process()),
    "child_at_exit": lambda: run_in_child(lambda descriptor: (
        store_bytes(map_file(descriptor, keeps_descriptor=True)), write_back_pages())),
    "unmapping_child": lambda: run_in_child(lambda descriptor: (
        write_through_mapping(descriptor), kill_process())),
    "reader_beside_mapper": lambda: run_beside_killed_reader(write_through_mapping),
    "reader_beside_writer": lambda: run_beside_killed_reader(
        lambda descriptor: os.pwrite(descriptor, b"data", 0)),
    "protected_reader": lambda: run_beside_killed_reader(write_through_mapping,
                                                         protection=PROT_READ),
}
if sys.argv[1] == "15":  # A crash with an inherited descriptor counts as a writer's.
    COMPLETE["idle_pool_worker"] = lambda: run_in_child(lambda descriptor: (
        write_through_mapping(os.dup(descriptor)), kill_process()))
    COMPLETE["reader_with_descriptor"] = lambda: run_beside_killed_reader(
        write_through_mapping, keeps_descriptor=True)
    COMPLETE["reader_beside_inherited_mapping"] = lambda: run_beside_killed_reader(
        write_through_inherited_mapping, keeps_descriptor=True)
    COMPLETE["reader_after_unmapping"] = lambda: run_in_child(lambda descriptor: (
        write_through_mapping(os.dup(descriptor)), write_back_pages(),
        map_file(descriptor, keeps_descriptor=True), kill_process()))
if sys.argv[2:] == ["second_mapper"]:
    PARTIAL, COMPLETE = {"beside_mapper": lambda: (map_file(), run_in_child(lambda descriptor: (
        store_bytes(map_file(descriptor)), kill_process())))}, {}
for prefix, cases in [("partial", PARTIAL), ("complete", COMPLETE)]:
    for name, function in cases.items():
        path = f"{os.environ['MAYFLY_ROOT']}/{prefix}_{name}"
        os.waitpid(start_child(function), 0)
        print(f"{prefix}_{name}", flush=True)
"""


@pytest.mark.parametrize("is_cached_mode", [False, True], ids=["default", "cached"])
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_only_files_of_killed_storing_mappers_are_partial(store, tmp_path, number, is_cached_mode):
    if is_cached_mode:
        store.environment |= CACHED_MODE
    result = store.run_job(2, "--stage-out", "/", tmp_path / "archive", "--report",
                           tmp_path / "report", "--", sys.executable, "-c", CASES, number.value,
                           expected_code=None)
    assert "Traceback" not in result.stderr
    names = set(result.stdout.split())
    assert read_report(tmp_path / "report").keys() == names
    expected_failures = {name for name in names if name.startswith("partial")}
    misjudged_names = read_failures(tmp_path / "report").keys() ^ expected_failures
    assert not misjudged_names, " ".join(sorted(misjudged_names))
    assert result.returncode == 123


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a writeback does not tell which of two mappers has stored")
def test_killed_mapper_beside_another_one_is_detected(store, tmp_path):
    with require_success():
        result = store.run_job(2, "--stage-out", "/", tmp_path / "archive", "--", sys.executable,
                               "-c", CASES, 9, "second_mapper", expected_code=None)
        assert result.returncode in (0, 123) and "Traceback" not in result.stderr
    assert result.returncode == 123
