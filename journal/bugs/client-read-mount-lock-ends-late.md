# The lock of a shared descriptor of the read mount outlasts its close

State: open

- **Found by:** the design of [the opens on the read mount](../read-mount-opens.md#locks).
- **Symptom:** A preloaded process opens a non-empty file with `O_RDONLY`, duplicates the descriptor or starts a child, and only then locks it. Without an unlock, the lock
  lasts until the node has closed every descriptor of the read mount that it had of that file. A waiter that has such a descriptor waits for ever.
- **Cause:** The read mount gets neither FLUSH nor RELEASE, only the FORGET after the inode's last use.
- **Fix:** None yet. `MAYFLY_FAST_PATHS=never` avoids it.
- **Test:** `tests/cluster/preload/test_read_mount_opens.py::test_flock_of_a_duplicated_descriptor_ends_beside_another_reader`. It is expected to fail.
- **Cost:** None.
