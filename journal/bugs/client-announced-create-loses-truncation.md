# A resumed job's shorter result was partial if a preloaded process had created it with `O_TRUNC` and renamed it

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `echo done > status.tmp` and `os.replace` over a longer result of an earlier attempt failed the job with 123, and the archive kept the old file.
- **Cause:** The library [adds `O_EXCL`](../directory-locks.md) to an announced create, and Linux then clears `O_TRUNC`. The file's origin was recorded as
  untruncated, which marks a file that should have continued its predecessor.
- **Fix:** The announcement carries `O_TRUNC`.
- **Test:** `test_truncating_create_may_replace_a_longer_result` in `tests/cluster/checkpoint/test_restored_results.py`.
- **Cost:** None.
