# The merge of a report is quadratic in the number of results

State: fixed

- **Found by:** a reviewer (a model).
- **Symptom:** With millions of results and one that is retried, the final stage-out may reach the time limit without a
  report. It was read from the code, not run at that size.
- **Cause:** The merge read all records twice for each set of 524,288 paths.
- **Fix:** It distributes the records to one temporary file for each set, in one pass. It still cannot be cancelled.
- **Test:** `tests/unit/staging/transfer_ledger_test.cc`, `MergeOfManySetsReadsEachRecordAFewTimes`, which counts the bytes
  read with 21 sets.
- **Cost:** With more than one set, another copy of the records in `$TMPDIR`.
- **Failed attempts:** None.
