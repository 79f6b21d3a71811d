"""The mount's tests whose code paths depend on the kernel's version, in guests.

Before Linux 6.5 there is no `cachestat`, before 6.6 no shared mapping with direct I/O, before 5.16
every `close` takes the inode lock, and before 6.16 a writeback works on a copy of the page.
"""

import pytest

from support.guest import GUEST_TESTS_DIRECTORY, run_in_guest, run_pytest_in_guest
from support.system import BIN_DIRECTORY, find_bin_directory_with_hooks

GUEST_TIMEOUT_SECONDS = 1200  # A guest takes up to 333 s beside the other tests.

PAGE_CACHE_TESTS = {
    "semantics/test_posix_locks.py": ["locked_counter_in_a_mapping and whole_file"],
    "semantics/test_posix_mixed_access.py": ["mixed_access and page_cache-0"],
    "semantics/test_posix_mmap.py": ["preloaded_append_descriptor", "refresh_an_existing_mapping"],
    "semantics/test_posix_pinned_pages.py": [
        "read_directly and (grow_file-local or same_page-remote)"],
    "semantics/test_posix_sizes.py": ["locked_append and flock", "another_nodes_truncate"],
    "semantics/test_posix_links.py": ["remote_name_is_removed and unlink-read_write"],
    "page_cache/test_page_cache.py": ["the_kernels_size", "unsynced_stores",
                                      "set_after_the_store", "visible_after_munmap"],
    "page_cache/test_write_calls.py": ["invalid_buffer", "append_after_a_write"],
    "preload/test_shared_memory_writes.py": ["size_for_an_append", "mapping_shows_an_extension"],
    "preload/test_announced_calls.py": ["gets_each_event"],
    "page_cache/test_page_padding.py": ["beyond_the_cached_size"],
    "page_cache/test_page_records.py": ["scan_drops_no_mapped_page"],
    "lifecycle/test_lifecycle_mappings.py": ["killed_daemon"],
    "applications/test_application_databases.py": ["lmdb and fuse"],
}

# In a guest of their own, so that neither group nears the guest's timeout.
VISIBILITY_TESTS = {
    "page_cache/test_shared_extensions.py": ["write_has_added", "holder_of_the_inode_lock"],
    "preload/test_direct_descriptors.py": ["bypasses_the_page_cache and fopen_truncate",
                                           "keep_fcntl_locks", "after_the_mapping_ends",
                                           "handle_of_libc"],
    "page_cache/test_read_mount.py": ["read_follows_a_later_writer", "mapping_by_id"],
    "s3/test_s3_mappings.py": ["get_has_the_stores"],
    "semantics/test_close_visibility.py": ["another_nodes_close", "fsyncs_of_all_nodes"],
    "page_cache/test_mapping_updates.py": ["fails_for_a_store", "msync_of_a_header"],
    "semantics/test_sync_visibility.py": ["another_nodes_sync and write-msync", "found_no_page"],
    "page_cache/test_page_cache_faults.py": ["without_a_lease"],
    "semantics/test_growing_files.py": ["each_unflushed_write and fuse"],
    "semantics/test_posix_directory_times.py": ["every_change_of_an_entry"],
    "semantics/test_posix_sizes.py": ["lock_brings_the_latest_size and read_write"],
}


@pytest.mark.parametrize("kernel", ["5.10", "6.1"])
@pytest.mark.parametrize("tests", [PAGE_CACHE_TESTS, VISIBILITY_TESTS],
                         ids=["page_cache", "visibility"])
@pytest.mark.timeout(GUEST_TIMEOUT_SECONDS + 100)
def test_mount_on_an_old_kernel(kernel, tests):
    selection = " or ".join(f"({name})" for names in tests.values() for name in names)
    modules = [f"tests/cluster/{module}" for module in tests]
    run_pytest_in_guest(*modules, "-k", f"not direct_reads and ({selection})", kernel=kernel,
                        timeout_seconds=GUEST_TIMEOUT_SECONDS)


def test_readahead_without_a_reference_to_its_inode():
    run_pytest_in_guest(GUEST_TESTS_DIRECTORY / "guest_readahead.py", kernel="6.12.57",
                        cpu_count=2, memory_mib=2048)


def test_daemon_that_is_killed_with_its_watchdog_is_an_expected_failure():
    program = find_bin_directory_with_hooks(BIN_DIRECTORY) / "fuse_test"
    result = run_in_guest([program, "--gtest_filter=MountTest.DaemonExitsIfKilledWithItsWatchdog*"])
    assert "[  PASSED  ] 1 test" in result.stdout


# The daemon is stopped until the mapper has been reaped, as if it had no processor.
ENDING_MAPPERS = """
import ctypes, json, os, signal, subprocess, sys

node = json.loads(subprocess.check_output([sys.argv[1], "status", "--json"]))["nodes"][0]
libc = ctypes.CDLL(None)
libc.mmap.restype = libc.mremap.restype = ctypes.c_void_p

def die():
    os.kill(node["pid"], signal.SIGSTOP)
    os.kill(os.getpid(), signal.SIGKILL)

def die_after_remapping(address):
    ctypes.memmove(libc.mremap(address, 4, 1 << 20, 1), b"y", 1)
    die()

ENDINGS = {
    "killed": lambda address: die(),
    "remapped": die_after_remapping,
    "failed_exec": lambda address: (libc.execl(b"/missing", b"", None), die()),
    "unmapped": lambda address: (libc.munmap(address, 4), die()),
    "exit": lambda address: libc.exit(0),
    "quick_exit": lambda address: libc.quick_exit(0),
    "exec": lambda address: os.execl("/bin/true", "true"),
}
for name, end_process in ENDINGS.items():
    if os.fork() == 0:
        descriptor = os.open(f"{node['mount']}/{name}", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, 4)
        address = ctypes.c_void_p(libc.mmap(None, 4, 3, 1, descriptor, None))
        os.close(descriptor)
        ctypes.memmove(address, b"xx", 2)
        end_process(address)
    os.wait()
    os.kill(node["pid"], signal.SIGCONT)
"""


def run_ending_mappers(*options):
    """Returns the job's exit code, and the names of the published files."""
    mayfly = BIN_DIRECTORY / "mayfly"
    job = [mayfly, "run", "--launcher", "local", "--interface", "lo", "--nodes", 2, "--memory",
           "256M", "--state-dir", "/scratch/state", *options, "--stage-out", "/",
           "/scratch/archive", "--", "/usr/bin/python3", "-c", ENDING_MAPPERS, mayfly]
    script = '"$@"; code=$?; echo published: $(ls /scratch/archive); exit $code'
    result = run_in_guest(["sh", "-c", script, "sh", *job])
    assert result.returncode in (0, 123) and "Traceback" not in result.stdout, result.stdout
    return result.returncode, set(result.stdout.rpartition("published:")[2].split())


def test_killed_preloaded_mapper_is_detected_on_an_old_kernel():
    assert run_ending_mappers() == (123, {"unmapped", "exit", "quick_exit", "exec"})


def test_killed_mapper_is_detected_on_an_old_kernel(request):
    exit_code, names = run_ending_mappers("--no-preload")
    request.applymarker(pytest.mark.xfail(
        strict=False, raises=AssertionError, reason="the exit status of a reaped process is lost"))
    assert exit_code == 123 and "killed" not in names
