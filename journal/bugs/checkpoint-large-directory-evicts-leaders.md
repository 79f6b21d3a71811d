# A checkpoint of a million files evicts each leader

State: fixed

- **Found by:** a design review (a model), and an independent tester (a model), who reproduced it.
- **Symptom:** With 1,048,576 files to restore and no fault, each leader of the drain was evicted in turn, and COMMAND never started.
- **Cause:** The leader built, copied, compared and freed tables of all entries in single callbacks, during which it could not renew its lease.
- **Fix:** [Such work is divided into steps, or leaves the executor](../large-checkpoints.md).
- **Test:** `WorkOfOneCallbackDoesNotGrowWithTheFiles` in `tests/unit/staging/large_checkpoint_test.cc`, with the planted bug
  `tables_block_executor`.
- **Cost:** None below 2,048 entries. Above, a timer or a thread switch for each step.
- **Failed attempts:** The first version still grew, because the leader's calls to itself complete without leaving the executor.
