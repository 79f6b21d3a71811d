# A read that ends on a sole survivor returns zeros for data that was truncated meanwhile

State: fixed

- **Found by:** the simulator (seed 50703), once its check of holes no longer excused a sole survivor.
- **Symptom:** Of two members, one truncates a file and pauses while the other's read is delayed. The read returns
  zeros up to the old size.
- **Cause:** A sole survivor took all missing data for a hole, since nothing changes during a survival. But the read
  had obtained the size before that.
- **Fix:** That holds only if the whole attempt lies within one survival. Otherwise the read is repeated.
- **Test:** `SoleSurvivorTest.ReadThatPredatesTheSurvivalShowsNoZerosForTruncatedData` in `tests/unit/fs`.
- **Cost:** None.
