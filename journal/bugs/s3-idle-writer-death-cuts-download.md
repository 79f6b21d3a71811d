# The death of an idle writer cut a download off

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A GET of an unchanged file ended early when a node died that had the file open for writing.
- **Cause:** Every eviction of a writer changed `sync_count`, by which the download recognizes a change.
- **Fix:** It changes only if the node had announced a modification, also on a sole survivor. The mark of a writer
  that died without unsynced writes is no change either.
- **Test:** `tests/cluster/s3/test_s3_files.py::test_download_outlasts_the_death_of_an_idle_writer`.
- **Cost:** None.
