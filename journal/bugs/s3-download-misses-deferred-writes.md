# With --write-behind, a GET on the writer's node lacks writes that have returned

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 906 of 2,000 GETs were short, with status 200.
- **Cause:** The endpoint used the file system below the write-behind layer, so that PUTs are never deferred,
  and also read through it.
- **Fix:** It uses the layer. That never defers writes to unnamed files, which are all that the endpoint
  writes.
- **Test:** `tests/cluster/s3/test_s3_files.py::test_download_includes_deferred_writes_of_its_node`, which failed
  without the fix.
- **Cost:** Such a GET waits for the deferred writes.
- **Failed attempts:** None.
