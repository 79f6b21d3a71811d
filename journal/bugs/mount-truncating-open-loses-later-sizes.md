# After an open with `O_TRUNC` beside another node's sync, later syncs left the kernel's size at 0

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** On the opener's node, mappings faulted and `sendfile` returned 0, even after later writes and closes of the other node.
- **Cause:** The kernel sets its size to 0 after the reply to the open, without a request, and so undid the size of the sync's round.
  The primary's row (`MountTable::Row::min_size`) had that size as delivered, so later rounds omitted it.
- **Fix:** While a file has a reader and a truncating handle that has not been used, the mount revokes its page extent and reports
  none, so each round has the size. The handle's first write or close revalidates the file if it is shared.
  [The time before that](mount-truncating-open-hides-concurrent-sync.md) remains.
- **Test:** `tests/cluster/page_cache/test_truncating_opens.py`, which holds the inode lock to delay the kernel. Without the fix, three of its four
  cases failed; the poll of read-only files can hide the bug.
- **Cost:** None for a file with one handle and one writer. Otherwise one announcement and one revalidation for each such open, and
  each sync calls the node while the handle is unused.
