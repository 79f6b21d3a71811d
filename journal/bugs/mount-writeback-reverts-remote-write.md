# A writeback reverts another node's `pwrite` to other bytes of the page

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** while the mapping's node also appends and polls: 3 of 3 runs, within 12 s. With `ftruncate`
  instead, 6 of 34 rounds damaged the file.
- **Cause:** a patch changed the page and its base at different times.
- **Fix:** pages are never patched. A changed page is written back and dropped.
- **Test:**
  `tests/cluster/page_cache/test_page_cache_races.py::test_writeback_keeps_direct_writes_to_other_bytes_of_its_page`; it
  also passed once on 9c08e0b, so it was not seen to fail without the fix.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
