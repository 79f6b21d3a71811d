# After its own `ftruncate`, a process copies zeros from beyond the end

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `sendfile` beside a local reader, in 3 of 4 rounds. `RWF_APPEND` left zeros in every run.
- **Cause:** the reply to a truncate carried the old size, so that the kernel would keep pinned pages.
- **Fix:** a truncate replies with the true size.
- **Test:** `tests/cluster/page_cache/test_page_cache_races.py::test_sendfile_ends_at_the_size_of_a_truncate`; seen to
  fail without the fix. So was `test_page_cache.py::test_rwf_append_follows_a_local_truncate`.
- **Cost:** it reopens [a loss of pinned pages](mount-pinned-pages-dropped.md).
