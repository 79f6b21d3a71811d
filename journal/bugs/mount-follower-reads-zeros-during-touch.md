# A follower of a log reads zeros while its node calls `utime`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 3 of 3 runs, within 53 reads.
- **Cause:** the SETATTR reply raised the kernel's size over the padding of the last page.
- **Fix:** a reply that the kernel cannot ignore follows a revalidation, and later updates wait until the
  kernel has applied it.
- **Test:** `tests/cluster/page_cache/test_page_cache_races.py::test_follower_reads_no_zeros_while_the_file_is_touched`;
  it also passed once on 9c08e0b, so it was not seen to fail without the fix.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
