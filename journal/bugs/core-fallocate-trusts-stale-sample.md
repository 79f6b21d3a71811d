# `fallocate` on a retired node gave `ENOSPC` in a store with free space

State: fixed

- **Found by:** the simulator (seed 168246 at commit 71bd1ff).
- **Symptom:** The error came 1.2 s after another node's disk had regained its capacity.
- **Cause:** A retired node asks a holder for its free space. The query was lost, and the node used the previous
  answer.
- **Fix:** Only a current answer refuses an allocation. Otherwise the query is repeated.
- **Test:** `AllocationRuleTest.StaleSampleOfTheFreeSpaceRefusesNothing` in `tests/unit/fs`.
- **Cost:** Such a call waits for an answer, up to `--io-timeout`.
