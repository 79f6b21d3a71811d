# Appends that get `ENOSPC` leave zeros between acknowledged records

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 168 MB of zeros in a log with 9.5 MB of records.
- **Cause:** only the last reserved range can be cancelled.
- **Fix:** once the inode's node is 80% full, or an append to the file has been refused, a range is reserved
  only after the previous one is stored or cancelled. An append writes its chunks in order. A first refusal
  while the inode's node is less full can still leave zeros.
- **Test:** `tests/unit/fs/full_store_test.cc`, `RefusedAppendsLeaveNoZerosBetweenThoseOfAnotherNode`, which also
  runs with the rule switched off.
- **Cost:** several nodes' appends to one file then take turns; not measured.
