# After a concurrent create, `/proc` shows a descriptor of an existing file as deleted

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** Four processes of a node open the same new name with `O_CREAT`. For about 6% of the files,
  `/proc/self/fd/N` is `PATH (deleted)`, with and without the preload library. The data is intact.
- **Cause:** By reading: the creator's negative entry has no timeout. Another process's lookup invalidates it while the
  CREATE is in flight, and the creator keeps the unhashed entry.
- **Fix:** None was tried.
- **Test:** `tests/cluster/semantics/test_concurrent_creates.py::test_descriptor_of_a_concurrent_create_shows_its_path`,
  expected to fail.
