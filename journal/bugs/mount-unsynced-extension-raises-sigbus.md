# A mapped page that another node has added with a `write` and not synced raises `SIGBUS`

State: open

- **Found by:** an independent tester (a model), as a part of [another bug](mount-unsynced-extension-drops-mapped-stores.md).
- **Symptom:** every run, for a page beyond the size that its node last saw. A `stat`, `read` or lock avoids it. By reasoning,
  a store into the old last page is still dropped if that page's drop takes over 5 s, or if its own node is meanwhile in a
  truncate or `fallocate` that waits for other nodes.
- **Cause:** `filemap_fault` (`mm/filemap.c`) compares the page with the kernel's size before any request. The drop of the
  last page cannot wait for a call that may be waiting for the writer.
- **Fix:** none.
- **Test:** `test_page_beyond_the_old_size_follows_an_unsynced_extension` in `tests/cluster/test_mapping_updates.py`, an
  expected failure.
- **Cost:** none.
- **Failed attempts:** [a round for each write](mount-asynchronous-read-ends-at-old-size.md).
