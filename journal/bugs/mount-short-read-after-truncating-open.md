# After `O_TRUNC` raced with a write, a node reads the file as empty

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 5 of 5 runs, within 11 rounds.
- **Cause:** the size model took a WRITE as proof that the truncating open had been applied.
- **Fix:** the daemon keeps no model of the kernel's size. It measures it, and corrects it with a lookup that
  the kernel ignores after any concurrent change.
- **Test:**
  `tests/cluster/page_cache/test_page_cache_races.py::test_read_agrees_with_the_size_after_a_truncating_open_beside_a_write`;
  seen to fail without the fix.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
