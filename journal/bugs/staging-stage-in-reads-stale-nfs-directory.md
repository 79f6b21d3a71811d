# On NFS, a stage-in could read a stale directory

State: fixed

- **Found by:** reading the source (a model).
- **Symptom:** The old files of a directory that was replaced just before. Reasoned, not observed.
- **Cause:** A node trusted a directory that it had revalidated in the last 0.5 s
  ([nfs-caches.md](../nfs-caches.md)), also if that was for an earlier transfer.
- **Fix:** A node forgets its revalidations when it gets the first work of a transfer. A failed lookup was already
  repeated without the cache. A server whose change attribute is a coarse timestamp can still hide a change from all
  programs.
- **Test:** `tests/cluster/staging/test_staging_sources.py::test_each_stage_in_revalidates_the_path_of_its_source`. It
  checks the system calls, not an NFS client.
- **Cost:** One `statx` for each level of the path, node and transfer.
