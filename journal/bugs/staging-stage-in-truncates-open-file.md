# A repeated stage-in truncated files that were open

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In a store that was over a third full, readers got 16 KiB of 5 MiB, without an error.
- **Cause:** [An earlier fix](staging-repeated-stage-in-fills-store.md) truncated the replaced inode to free its
  space at once.
- **Fix:** It is only unlinked.
- **Test:** `tests/cluster/staging/test_staging.py::test_stage_in_can_be_repeated_in_a_nearly_full_store`; it fails without
  the fix.
- **Cost:** none.
