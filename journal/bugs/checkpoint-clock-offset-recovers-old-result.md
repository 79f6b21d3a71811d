# A leader with a fast clock made old precopies supersede new ones

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After that leader's crash and a restart, 4 of 40 results were old, and the new versions were deleted.
  An offset of 1 s sufficed.
- **Cause:** Passes were numbered with the leader's wall time. So were jobs and the drain's messages.
- **Fix:** Each leader reserves a higher range of numbers by an exclusive create in the precopy directory. A job's
  start time exceeds those of the jobs in the same parent directory. Messages have ids that are only compared for
  equality.
- **Test:** `tests/unit/staging/committed_results_test.cc`, `PrecopiesOfALeaderWithAFastClockDoNotSupersedeLaterOnes`;
  seen to fail without the fix.
- **Cost:** A new journal file. One listing of the parent directory for each job.
