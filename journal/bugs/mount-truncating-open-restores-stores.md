# `open` with `O_TRUNC` succeeds, but the file keeps its length and contents

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** with unsynced stores in a mapping: 10 of 10 runs.
- **Cause:** the revalidation after the truncate wrote the dirty pages into the emptied file.
- **Fix:** a writeback ends at the stored size, and a truncating open does not revalidate.
- **Test:** `tests/cluster/page_cache/test_page_cache.py::test_truncating_open_discards_unsynced_stores`; seen to fail
  without the fix.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
