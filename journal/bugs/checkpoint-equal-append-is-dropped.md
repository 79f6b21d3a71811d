# Of two attempts that appended equal records to a result, one record was lost

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The restart kept no copy of the earlier file, and printed no warning (2 of 2 runs).
- **Cause:** An equal file was taken for the published precopy.
- **Fix:** Not if the precopy began with an append and its record names that file as the replaced one.
- **Test:**
  `tests/cluster/checkpoint/test_resumed_reports.py::test_restart_keeps_an_earlier_result_that_equals_the_appended_one`; seen
  to fail without the fix.
- **Cost:** None.
