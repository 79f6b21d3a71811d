# `SIGINT` during the final stage-out named none of the discarded files

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 86 of 100 files were discarded, and 0 were named (2 of 2 runs).
- **Cause:** The listing of missing files ran only after a hang, and no job ran after an interruption.
- **Fix:** The listing also follows an interruption.
- **Test:** `tests/cluster/staging/test_archive_faults.py::test_interrupted_stage_out_names_the_files_that_it_discards`; it
  fails without the fix.
- **Cost:** the exit waits for one walk of the store.
