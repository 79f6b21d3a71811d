# The same `rename` succeeds on several nodes if the loser has a readahead in flight

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 18 to 52 extra winners for 1,500 tasks, after `posix_fadvise` of another file.
- **Cause:** The end of any request with the thread's id erased the record of its lookups, even an asynchronous READ. So did
  the limit of 4,096 threads, for all of them (reasoned).
- **Fix:** Requests for open files leave the record. At the limit, the records of the last 2,048 lookups stay.
- **Test:** `test_one_of_concurrent_renames_succeeds_beside_a_readahead` in `tests/cluster/semantics/test_rename_races.py`; seen to fail
  without the fix. The limit has none.
- **Cost:** None.
