# After `truncate`, `SEEK_END` gives the old size

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** beside a local reader, in up to 18% of rounds. The next record landed after zeros.
- **Cause:** a revalidation raised the kernel's size from attributes older than the truncate.
- **Fix:** the daemon keeps no model of the kernel's size. It measures it, and corrects it with a lookup that
  the kernel ignores after any concurrent change.
- **Test:** `tests/cluster/page_cache/test_page_cache_races.py::test_size_is_current_after_a_truncate_beside_a_reader`;
  seen to fail on 505736a.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
