"""Stage-in, stage-out and verify through the command line, on real daemons."""

import contextlib
import fcntl
import os
import signal
import subprocess

import pytest

from support.posix import MIB
from support.staging import (
    assert_report_matches,
    read_failures,
    read_report,
    read_tree,
    write_files,
)
from support.store import wait_for_exit
from support.system import wait_until

CORRUPTED_SIZE = 123457
CORRUPTING_LIBRARY_SOURCE = f"""
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int descriptor, void *buffer, size_t size, off_t offset) {{
  ssize_t count = syscall(SYS_pread64, descriptor, buffer, size, offset);
  struct stat status;
  if (count > 0 && fstat(descriptor, &status) == 0 && status.st_size == {CORRUPTED_SIZE})
    *(char *)buffer ^= 1;
  return count;
}}
"""
FAILING_CLOSE_LIBRARY_SOURCE = f"""
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int close(int descriptor) {{
  struct stat status;
  int fails = fstat(descriptor, &status) == 0 && status.st_size == {CORRUPTED_SIZE} &&
              ftruncate(descriptor, 0) == 0;
  int result = syscall(SYS_close, descriptor);
  return fails ? (errno = EDQUOT, -1) : result;
}}
"""
SLOW_SYNC_LIBRARY_SOURCE = f"""
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {{
  struct stat status;
  if (fstat(descriptor, &status) == 0 && status.st_size == {20 * MIB}) sleep(18);
  return syscall(SYS_fsync, descriptor);
}}
"""


def start_with_library(start_store, tmp_path, source):
    library = tmp_path / "fault.so"
    subprocess.run(["clang-19", "-shared", "-fPIC", "-x", "c", "-o", library, "-"],
                   input=source.encode(), check=True)
    return start_store(3, environment={"LD_PRELOAD": str(library)})


def signal_node_during(store, arguments, destination, rank, signal_number):
    """Runs a staging command, and signals the node after `destination` has its first entry."""
    pid = store.get_node(rank)["pid"]
    command = store.spawn_cli(*arguments)
    wait_until(lambda: destination.exists() and os.listdir(destination))
    os.kill(pid, signal_number)
    assert command.poll() is None, "the job ended before the fault"
    wait_for_exit(command)


@pytest.fixture
def report(tmp_path):
    return tmp_path / "report.jsonl"


@pytest.fixture
def output(tmp_path):
    return tmp_path / "output"


@pytest.fixture
def varied_input(tmp_path):
    """A tree with every kind of entry that staging keeps."""
    sizes = {"empty": 0, "small": 100, "one chunk": 4 * MIB, "scan/deep/large": 37 * MIB + 1}
    sizes |= {"n" * 255: 1, os.fsdecode(b'\xff\xfe "\\\n\x1b'): 2, "é/-x": 3, "read_only/file": 4}
    directory = write_files(tmp_path / "input", sizes)
    with open(directory / "sparse", "wb") as file:
        file.seek(21 * MIB)
        file.write(b"data")
        file.truncate(64 * MIB)
    (directory / "empty_directory").mkdir(mode=0o700)
    (directory / "dangling").symlink_to(os.fsdecode(b"../missing\xff"))
    (directory / "small").chmod(0o400)
    (directory / "one chunk").chmod(0o4751)
    (directory / "read_only").chmod(0o555)
    for index, path in enumerate(directory.rglob("*")):
        os.utime(path, ns=(0, 10**18 + index * 1_000_000_007), follow_symlinks=False)
    return directory


@pytest.fixture(scope="module")
def large_input(tmp_path_factory):
    """A tree whose copy lasts long enough for a fault."""
    sizes = {f"scan{index % 20}/{index % 3}/{index}": index for index in range(4000)}
    return write_files(tmp_path_factory.mktemp("input"), sizes | {"volume": 100 * MIB})


@pytest.fixture
def small_archive(output):
    """A file system of 8 MiB at `output`."""
    output.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8M", "none", output]).returncode != 0:
        pytest.skip("mounting a tmpfs requires root")
    yield output
    subprocess.run(["umount", "--lazy", output], check=True)


@pytest.mark.sanitizer
def test_round_trip_keeps_everything(start_store, varied_input, output, report):
    store = start_store(3)
    expected = read_tree(varied_input)
    # The second round replaces every file, also in read-only directories.
    for _ in range(2):
        store.run_cli("stage-in", f"{varied_input}/", "/raw/night", "--report", report)
        assert_report_matches(report, expected)
        assert read_tree(store.mounts[1] / "raw/night") == expected
        store.run_cli("stage-out", "raw/night/", "output", "--report", report, cwd=output.parent)
        assert_report_matches(report, expected)
        assert read_tree(output) == expected
        assert (output / "sparse").stat().st_blocks * 512 < MIB
    store.run_cli("down")

    store.run_cli("verify", report)
    with open(output / "sparse", "r+b") as file:
        file.write(b"x")
    errors = store.run_cli("verify", report, expected_code=1).stderr
    assert errors.count("failed: ") == 1 and f'"{output}/sparse": the checksum is' in errors


def test_special_file_and_file_with_writer_fail_by_name(start_store, varied_input, output, report):
    store = start_store(3)
    expected = read_tree(varied_input)
    os.mkfifo(varied_input / "fifo")
    store.run_cli("stage-in", varied_input, "/", "--report", report, expected_code=1)
    assert read_failures(report) == {"fifo": "not a regular file, a directory or a symlink"}
    with open(store.mounts[2] / "unfinished", "wb", buffering=0) as file:
        file.write(b"partial")
        result = store.run_cli("stage-out", "/", output, "--report", report, expected_code=1)
    assert read_failures(report) == {"unfinished": "the file is open for writing"}
    assert f'failed: "{output}/unfinished"' in result.stderr
    assert read_tree(output) == expected


def test_stage_in_that_waited_for_leases_can_be_repeated(start_store, tmp_path):
    store = start_store(3)
    source = write_files(tmp_path / "input", {str(index): 5 * MIB for index in range(6)})
    for name in "abcd":
        with contextlib.ExitStack() as leases:
            files = [leases.enter_context(open(path, "r+b")) for path in source.iterdir()]
            for file in files:
                fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # It is ignored by default.
                fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            first = store.spawn_cli("stage-in", source, name)
            wait_until(lambda: any(fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK
                                   for file in files))
            first.terminate()
            wait_for_exit(first, 1)
            second = store.spawn_cli("stage-in", source, name)
            with contextlib.suppress(subprocess.TimeoutExpired):
                second.wait(0.5)
        wait_for_exit(second)
        assert read_tree(store.mounts[1] / name) == read_tree(source)


def test_stage_in_can_be_repeated_in_a_nearly_full_store(start_store, tmp_path):
    store = start_store(3, "--disk", "0")
    usage = os.statvfs(store.mounts[0])
    file_count = round(usage.f_bavail * usage.f_frsize * 0.85 / (5 * MIB))
    source = write_files(tmp_path / "input", {str(index): 5 * MIB for index in range(file_count)})
    store.run_cli("stage-in", source, "/raw")
    with open(store.mounts[1] / "raw/0", "rb") as reader:
        for _ in range(5):
            store.run_cli("stage-in", source, "/raw")
        assert reader.read() == (source / "0").read_bytes()
    assert read_tree(store.mounts[1] / "raw") == read_tree(source)


def test_full_store_keeps_no_partial_file(start_store, tmp_path, report):
    store = start_store(2, "--memory", "96M", "--disk", "0")
    source = write_files(tmp_path / "input", {"large": 128 * MIB})
    store.run_cli("stage-in", source, "/raw", "--report", report, expected_code=1)
    assert "No space left" in read_failures(report)["large"]
    assert os.listdir(store.mounts[0] / "raw") == []


def test_slow_fsync_is_not_taken_for_a_hang(start_store, tmp_path, output):
    store = start_with_library(start_store, tmp_path, SLOW_SYNC_LIBRARY_SOURCE)
    write_files(store.mounts[0], {"volume": 20 * MIB})
    store.run_cli("stage-out", "/", output)
    assert "does not respond" not in store.read_logs()


def test_full_or_read_only_archive(start_store, tmp_path, small_archive, report):
    store = start_store(3)
    source = write_files(tmp_path / "input", {"large": 20 * MIB, "scan/empty": 0})
    store.run_cli("stage-in", source, "/")
    store.run_cli("stage-out", "/", small_archive, "--report", report, expected_code=1)
    assert read_failures(report) == {"large": "write in the archive: No space left on device"}
    assert set(read_tree(small_archive)) == {"scan", "scan/empty"}

    subprocess.run(["mount", "-o", "remount,ro", small_archive], check=True)
    store.run_cli("stage-out", "/", small_archive, "--report", report, expected_code=1)
    failures = read_failures(report)
    assert set(failures) == {"large", "scan"}  # The first run has verified scan/empty.
    assert all("Read-only file system" in error for error in failures.values())


@pytest.mark.parametrize("source, error", [
    (CORRUPTING_LIBRARY_SOURCE, "checksum mismatch on reading the archive back"),
    (FAILING_CLOSE_LIBRARY_SOURCE, "close in the archive: Disk quota exceeded"),
], ids=["read", "close"])
def test_archive_that_returns_corrupt_bytes(start_store, tmp_path, output, report, source, error):
    store = start_with_library(start_store, tmp_path, source)
    write_files(store.mounts[0], {"corrupt": CORRUPTED_SIZE, "intact": CORRUPTED_SIZE + 1})
    store.run_cli("stage-out", "/", output, "--report", report, expected_code=1)
    assert read_failures(report) == {"corrupt": error}
    assert os.listdir(output) == ["intact"]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
@pytest.mark.parametrize("rank", [0, 1], ids=["coordinator", "worker"])
class TestNodeFault:
    def test_stage_in(self, start_store, large_input, report, rank, signal_number):
        store = start_store(4)
        destination = store.mounts[3] / "raw"
        arguments = ("stage-in", large_input, "/raw", "--report", report)
        signal_node_during(store, arguments, destination, rank, signal_number)
        expected = read_tree(large_input)
        assert_report_matches(report, expected)
        assert read_tree(destination) == expected
        if signal_number == signal.SIGSTOP:
            expected = read_tree(write_files(destination, dict.fromkeys(read_report(report), 1)))
            store.resume_node(rank)
            store.wait_until_protected(4)
            assert read_tree(destination) == expected

    def test_stage_out(self, start_store, large_input, output, report, rank, signal_number):
        store = start_store(4)
        store.run_cli("stage-in", large_input, "/raw")
        arguments = ("stage-out", "/raw", output, "--report", report)
        signal_node_during(store, arguments, output, rank, signal_number)
        expected = read_tree(large_input)
        assert_report_matches(report, expected)
        assert read_tree(output) == expected
        if signal_number == signal.SIGSTOP:
            write_files(output, dict.fromkeys(read_report(report), 1))
            expected = read_tree(output, has_directory_mtimes=False)
            store.resume_node(rank)
            store.wait_until_protected(4)
            # The resumed node may still create a temporary file, and must then remove it.
            wait_until(lambda: not any(output.rglob(".mayfly-*.tmp")))
            assert read_tree(output, has_directory_mtimes=False) == expected


def test_sole_survivor_stages_out(start_store, varied_input, output):
    store = start_store(2)
    store.run_cli("stage-in", varied_input, "/raw")
    store.kill_node(0)
    store.run_cli("stage-out", "/raw", output)
    assert read_tree(output) == read_tree(varied_input)


def test_daemons_run_plan_after_run_and_its_node_die(store, varied_input, output, report, tmp_path):
    started = tmp_path / "started"
    run = store.spawn_cli(
        *("run", *store.get_options(3), "--report", report),
        *("--stage-in", varied_input, "/raw", "--stage-out", "/raw", output),
        *("--", "sh", "-c", 'touch "$0" && exec sleep 300', started),
    )
    wait_until(started.exists)
    store.kill_node(0)
    run.kill()
    run.wait()
    wait_until(lambda: read_report(report), 120)
    expected = read_tree(varied_input)
    assert_report_matches(report, expected, is_finished=False)
    assert read_tree(output) == expected
    store.assert_nothing_left(60)
