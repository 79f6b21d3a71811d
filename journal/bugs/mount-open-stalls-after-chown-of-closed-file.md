# An `open` waited 1 s after a `chown` of a file that had just been closed

State: fixed

- **Found by:** a test that took over ten minutes instead of six seconds.
- **Cause:** the reply to a SETATTR marks the ctime, so that the daemon can tell when the kernel has applied it. The inode of a
  [retained file](../read-mount.md#mappings-use-the-main-mount) adopts the next LOOKUP, which erased the mark. The next open waited for it until its timeout.
- **Fix:** a file without a handle gets no mark, like one that is not retained.
- **Test:** `tests/cluster/semantics/test_posix_namespace.py::test_path_never_fails_while_rename_replaces_it`, by its timeout.
- **Cost:** none.
