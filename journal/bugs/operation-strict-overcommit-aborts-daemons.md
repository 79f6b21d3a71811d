# With `vm.overcommit_memory=2`, plain writes aborted the daemons

State: fixed

- **Found by:** an independent tester (a model), in a guest with the default `--memory`.
- **Symptom:** the daemons aborted as the store filled, and closed files were lost.
- **Cause:** the RAM tier was mapped as it grew, and a failed `mmap` or `malloc` aborted. That mode ignores `MAP_NORESERVE`. Bring-up did not know `CommitLimit`,
  and the default of half the RAM is all of it. Workers that reach the limit have the same effect on a daemon of any size.
- **Fix:** a daemon commits its memory at bring-up, and no failed allocation aborts it; see [the decision](../strict-overcommit.md).
- **Test:** `test_strict_overcommit` in `test_out_of_memory.py`. A worker takes all that remains of the limit, and then fills the store until it spills.
- **Cost:** only in that mode: workers can commit less from the start, a percentage gives less memory, and a full store does not borrow the block cache's memory.
- **Failed attempts:** none.
