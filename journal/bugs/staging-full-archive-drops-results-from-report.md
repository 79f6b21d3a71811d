# A resumed job's report lacked the results of an attempt that had ended in a full archive

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The report had 1 of 201 results, and verified.
- **Cause:** The final stage-out removed the journals although it had written neither the report nor the result list.
- **Fix:** A failed job with a checkpoint then keeps them, and the restart's recovery lists their files. Those are all
  results of the last commit; a later one that only the final stage-out has copied is in no journal.
- **Test:** `tests/cluster/checkpoint/test_resumed_reports.py::test_report_has_an_attempt_that_ended_in_a_full_archive`; seen to
  fail without the fix.
- **Cost:** The precopy directory stays until the restart or `mayfly recover`.
