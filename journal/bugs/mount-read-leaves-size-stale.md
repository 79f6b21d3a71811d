# A `read` below the old size did not raise the kernel's size

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 10 of 10 runs in the direct mode, if the node had no cached page of the file. After another node's unclosed
  extension and a local `read`, a mapping lost stores or raised `SIGBUS`, and `sendfile` ended early. After a local truncate,
  even a `read` of the new bytes did not help.
- **Cause:** a `read` revalidated such a file only if it ended beyond the size of the last revalidation.
- **Fix:** it also does so if the inode has changed since.
- **Test:** `test_read_below_the_old_size_updates_the_size` in `tests/cluster/page_cache/test_mapping_updates.py`.
- **Cost:** as in the cached mode, each `read` of a file that another node has open for writing sends a request to its
  primary, which can poll the writers.
  Beside an idle writer, a `pread` of 4 KiB took 126 us instead of 47 in a tester's run, and 90 to 130 instead of 76 to 109 in two
  others. Beside a paused writer, 8 of 8 such reads waited for its eviction instead of 3 of 8.
