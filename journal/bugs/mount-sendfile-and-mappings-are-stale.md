# Mappings and `sendfile` missed another node's `fsync` or `truncate`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** with any number of writers, every run was stale until the next `open`, `stat`, `read` or lock on
  the reader's node.
- **Cause:** `filemap_splice_read` and page faults use cached pages without a request, and only a `close` had other nodes
  drop them.
- **Fix:** every sync [has the mounts drop the changed ranges](../sync-rounds.md), and a truncate reaches them when it
  shortens the file too. An `open` with `O_TRUNC` counts as a write: it shows at the next sync.
- **Test:** `tests/cluster/semantics/test_sync_visibility.py`, `tests/cluster/semantics/test_close_visibility.py` and
  `tests/unit/fuse/mount_updates_test.cc`.
- **Cost:** see the design. Mapped pages are dropped more often, so [transfers into them](mount-pinned-pages-dropped.md) need
  their recovery more often, but only where another node has changed the page.
- **Failed attempts:** with a round for every `close` of a node that defers its flushes, 64 opens, writes and closes of a shared
  file took 517 requests instead of at most 72. Such a node still skips it while no mount has a readable descriptor. With a
  comparison of all pages at each `fsync`, three nodes that filled a mapping of 240 MB with an `msync` for each row took over
  200 s instead of 36.
- **Evidence:** Linux 6.12, `fs/fuse/file.c`: `fuse_splice_read` calls `filemap_splice_read` without a request.
