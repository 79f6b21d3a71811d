"""The mount's tests whose code paths depend on the kernel's version, in guests.

Before Linux 6.5 there is no `cachestat`, before 6.6 no shared mapping with direct I/O, before 5.16
every `close` takes the inode lock, and before 6.16 a writeback works on a copy of the page.
"""

import pytest

from support.guest import run_pytest_in_guest

SELECTED_TESTS = {
    "test_posix_locks.py": ["locked_counter_in_a_mapping and whole_file"],
    "test_posix_mixed_access.py": ["mixed_access and page_cache-0"],
    "test_posix_mmap.py": ["preloaded_append_descriptor", "refresh_an_existing_mapping"],
    "test_posix_pinned_pages.py": ["read_directly and (shrink_file or write_same_page)"],
    "test_posix_sizes.py": ["locked_append and flock", "another_nodes_truncate"],
    "test_lifecycle_mappings.py": ["killed_daemon"],
    "test_application_databases.py": ["lmdb and fuse"],
}


@pytest.mark.parametrize("kernel", ["5.10", "6.1"])
def test_page_cache_on_an_old_kernel(kernel):
    selection = " or ".join(f"({name})" for names in SELECTED_TESTS.values() for name in names)
    modules = [f"tests/cluster/{module}" for module in SELECTED_TESTS]
    run_pytest_in_guest(*modules, "-k", f"not direct_reads and ({selection})", kernel=kernel)
