# An NFS export that is withdrawn for 20 s makes the final stage-out give up all files

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The files failed with `EACCES` after one more try, and the job exited with 123 (2 of 2 runs).
- **Cause:** The daemons' check of the mount passed from its cache, so the error was no fault of the archive.
- **Fix:** `EACCES` invalidates that cache. If the full check fails too, the mount counts as missing.
- **Test:** `tests/cluster/staging/test_staging_known_bugs.py::test_stage_out_waits_for_a_withdrawn_export`; it fails without the
  fix.
- **Cost:** One full check of the mount for each `EACCES`.
