# An acknowledged `pwrite` is replaced by the bytes that another node wrote before it

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** with the page mapped and a process polling `stat`: every run, in its second round.
- **Cause:** a refresh patched the page after the kernel had copied the newer write into it.
- **Fix:** pages are never patched. A changed page is written back and dropped.
- **Test:**
  `tests/cluster/page_cache/test_page_cache_races.py::test_write_to_a_mapped_page_replaces_an_earlier_remote_write`; seen
  to fail without the fix.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
