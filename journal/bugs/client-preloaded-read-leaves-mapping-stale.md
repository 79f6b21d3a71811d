# Under the preload library, a `read` did not revalidate mappings

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 15 of 15 runs. After `pread` had returned another node's unclosed bytes, a mapping showed the old ones,
  raised `SIGBUS`, or lost a store.
- **Cause:** reads through shared memory omitted the revalidation that follows a direct read of the mount.
- **Fix:** they perform it too, before the file's attributes are exported.
- **Test:** `test_preloaded_read_updates_a_mapping` in `tests/cluster/page_cache/test_mapping_updates.py`.
- **Cost:** that of a read of the mount, if the kernel has pages of the file or the read passes its size. Not measured.
