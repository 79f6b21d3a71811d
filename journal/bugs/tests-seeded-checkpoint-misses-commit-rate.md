# Some seeds of `SeededCheckpointTest` miss its bound on the last generation

State: fixed

- **Found by:** a run with more seeds than CI has.
- **Symptom:** "The last commit has generation 3", where 4 is expected, for 1 of 600 seeds. Which seeds fail changes
  from commit to commit. Each seed is deterministic, and CI runs seeds 0 to 29.
- **Cause:** Nothing starves. In the slow archive, a state with the files of two generations takes over 10 s to copy,
  and a failover adds 3 s. In seed 271, the program ended while the commit of generation 7 was being applied.
- **Fix:** None is needed in the product. The bound is unchanged.
- **Test:** `MAYFLY_STAGING_SEEDS=600 staging_test --gtest_filter='Seeds/SeededCheckpointTest*'`.
- **Cost:** None.
