# Stage-in changed the other hard links of a file that it replaced

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A result that was linked to a staged-in file got the next scan's bytes, with exit code 0 (2 of 2
  runs).
- **Cause:** The existing inode was truncated and rewritten.
- **Fix:** Each copy is a new inode; see [the cancelled stage-in](staging-cancelled-stage-in-deletes-file.md).
- **Test:** `tests/cluster/staging/test_staging_paths.py::test_stage_in_leaves_the_other_names_of_a_replaced_file_alone`; it
  fails without the fix.
- **Cost:** see there.
