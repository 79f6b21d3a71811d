# A resumed job that updates or touches a result destroys its earlier contents

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Each attempt writes its slice with `pwrite`. The earlier slices become zeros, with exit code 0 and a
  report that verifies.
- **Cause:** Results are not restored, and the earlier file was kept only if the new one began with an append.
- **Fix:** It is also kept, with a warning, if the new one was created without `O_TRUNC`. See also
  [checkpoint-exclusive-create-destroys-result.md](checkpoint-exclusive-create-destroys-result.md).
- **Test:** `tests/cluster/checkpoint/test_resumed_reports.py::test_resumed_job_that_updates_a_result_keeps_the_earlier_one`.
- **Cost:** A resumed program that rewrites a whole result without `O_TRUNC` also leaves the earlier one in
  `.mayfly-partial`.
