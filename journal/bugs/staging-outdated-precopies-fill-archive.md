# A job's outdated precopies filled the quota, and its result was given up

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A rewritten result of 60 MiB did not fit into 100 MiB: exit code 123 (3 of 3 runs).
- **Cause:** Unused precopies were removed only from directories without a failure.
- **Fix:** They are also removed if only new copies have failed, for lack of space. That needs a successful COMMAND
  and no checkpoint, whose commit may rely on them.
- **Test:** `tests/cluster/staging/test_archive_faults.py::test_outdated_precopy_makes_way_in_a_full_archive`; it fails
  without the fix.
- **Cost:** if the archive stays full, the outdated version is gone too, as with `--staging blocking`.
- **Failed attempts:** A flag of the file's attempt missed the errors of chunks that other attempts had written.
