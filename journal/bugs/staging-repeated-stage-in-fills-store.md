# Repeating a stage-in in a nearly full store failed, and removed complete files

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** At 90% of the capacity, files failed with `ENOSPC`.
- **Cause:** [An earlier fix](staging-cancelled-stage-in-deletes-file.md) needed space for both versions of all
  running copies. Other copies took the space that one had freed.
- **Fix:** In a store that is over 80% full, the old version is unlinked first. A copy that has freed space retries
  `ENOSPC` for 1.5 s.
- **Test:** `tests/cluster/staging/test_staging.py::test_stage_in_can_be_repeated_in_a_nearly_full_store`; it was not run on
  the faulty commit.
- **Cost:** such a file is missing during its copy, and after a failed one.
- **Failed attempts:** The first fix [truncated the old inode](staging-stage-in-truncates-open-file.md), and did so
  from a third of the capacity, where failed copies then cost files needlessly.
