# A marker is committed with old parts whose new contents are still buffered or mapped

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** All parts are reopened and written through stdio or a mapping, and closed just after the marker. The
  commit has the new marker and the old parts.
- **Cause:** A cut waited for an open, unchanged file only if a sibling had been rewritten.
- **Fix:** It waits for every such file, until it is closed or appended to, or for 30 s. An overwrite in between skips
  the generation, because it may also belong to the next one.
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `MarkerWaitsForAnOpenPartWhoseWritesAreAllBuffered`.
- **Cost:** A log that is reopened and idle delays one commit by up to 30 s. A program that always flushes its parts
  in place after the marker gets a commit only when it succeeds.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
