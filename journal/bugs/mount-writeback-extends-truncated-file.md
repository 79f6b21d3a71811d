# A writeback extends a file again after `O_TRUNC`

State: fixed

- **Found by:** a test on Linux 5.10.
- **Symptom:** discarded stores followed the new contents, in one run.
- **Cause:** by reasoning, the writeback checked the size before the truncate, and wrote after it.
- **Fix:** a truncating open excludes the writebacks of its node.
- **Test:** `tests/cluster/page_cache/test_page_cache.py::test_truncating_open_discards_unsynced_stores`, in the guests.
- **Cost:** not measured.
