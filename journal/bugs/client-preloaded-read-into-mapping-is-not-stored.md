# Under the preload library, a `read` into an outdated mapped page could be dropped

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run, for bytes that equalled the outdated page. Without the library they were stored.
- **Cause:** the library copied them in the process, which is [a plain store](mount-store-equals-outdated-byte.md).
- **Fix:** it records the writable shared mappings that `mmap` and `mremap` make of the store's files, and leaves a read into
  one to the mount. The C API and the cached mode still make a plain store.
- **Test:** `test_preloaded_read_into_an_outdated_page_is_stored` in `tests/cluster/page_cache/test_mapping_updates.py`.
- **Cost:** the record never shrinks, and merges ranges beyond 64 mappings, so other reads of that process may use FUSE too.
