# A virtual dataset that names the mount reads as zeros in the archive

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** An HDF5 master file had absolute paths below `$MAYFLY_ROOT`, and gave fill values after teardown.
- **Cause:** The program recorded a path that ends with the job, as on any scratch disk. The copy is exact.
- **Fix:** The manual shows relative paths. Rewriting a result would break its checksum, and a search for the mount's path would
  miss compressed files and flag every log.
- **Test:** `tests/cluster/staging/test_virtual_datasets.py` runs the manual's example.
- **Cost:** none.
