"""The kernel sends the lookups of one directory in parallel."""

import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

from support.posix import expect_errno
from support.system import pause_process


def test_stalled_lookups_delay_no_other_one_in_their_directory(start_store):
    store = start_store(3, "--io-timeout", "30s")
    mount = store.mounts[0]
    daemon_ids = [store.get_node(rank)["pid"] for rank in (1, 2)]
    with ThreadPoolExecutor(10) as pool:
        with pause_process(*daemon_ids):
            lookups = [pool.submit(os.stat, mount / str(index)) for index in range(10)]
            time.sleep(0.2)
            # A name that is too long is refused without another node.
            with expect_errno(errno.ENAMETOOLONG):
                os.stat(mount / ("x" * 256))
            finished = [lookup.exception().errno for lookup in lookups if lookup.done()]
    assert len(finished) < len(lookups) and errno.EIO not in finished
