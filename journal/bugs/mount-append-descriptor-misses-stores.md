# Before Linux 6.6, a `read` with `O_APPEND` misses stores into a mapping

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 20 of 20 reads.
- **Cause:** those kernels write no page back before a direct read.
- **Fix:** the daemon does.
- **Test:** `tests/cluster/page_cache/test_page_cache.py::test_append_descriptor_reads_unsynced_stores`, in the guests.
- **Cost:** not measured.
