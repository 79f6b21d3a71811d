# Three nodes that filled up during a pause could not re-protect their first crash

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** One shard kept one copy, with files below 30 KB (3 of 3 runs).
- **Cause:** Two members admitted data up to the limit of backfill, so the last pages did not fit on the third node.
- **Fix:** The last two of more nodes keep 1/32 free. That is a margin, not a proven bound.
- **Test:** `ReprotectionSpaceTest.StoreThatFillsDuringAPauseSurvivesACrash` in `tests/unit/fs`.
- **Cost:** Such a store admits 3% less.
