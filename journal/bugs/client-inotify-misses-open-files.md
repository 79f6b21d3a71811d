# A watcher got no events for an open file whose original path no longer led to it

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After `chdir` or a rename, in every run.
- **Cause:** The placeholder was replaced by opening the file id, outside its directory.
- **Fix:** Every descriptor is the kernel's, and shared memory serves only reads: see [real
  descriptors](../real-descriptors.md).
- **Test:** `tests/cluster/preload/test_preload_inotify.py::test_open_file_raises_events_after_a_change_of_directory`. It
  failed without the fix.
- **Cost:** See that entry.
