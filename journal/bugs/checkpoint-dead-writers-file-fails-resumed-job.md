# A dead writer's temporary file fails the resumed job

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A worker or its node dies after an `fsync` of `out.tmp`, and a commit follows. The job repeats the task,
  and is killed later. Each resumed job exits with 123 and its report fails `mayfly verify`, although `out` is complete,
  until the user deletes the named copy. If the job has renamed or removed `out.tmp`, only a kill before the next commit
  has that effect. A regression: version 0.1.0 exits with 0.
- **Cause:** [The check for withheld results](checkpoint-withheld-result-counts-as-success.md) counts each dead writer's
  precopy as possibly closed (`may_be_closed` in `src/staging/precopy/precopy.cc`), because the writer may have reopened a closed
  result. The commit retains that precopy, and only a report line for the same path clears the error.
- **Fix:** Partial.
  A precopy whose file the attempt has since removed or renamed is not withheld, and neither is one whose path
  a later attempt creates; see [the design](../partial-results.md). After a kill within a few passes of the removal, the
  archive is the same as without it. That job still exits with 123 unless it repeats the task or has a matching
  `--exclude`.
- **Test:**
  `tests/cluster/checkpoint/test_unclosed_results.py::test_resumed_job_ignores_a_result_that_the_earlier_attempt_has_removed`,
  `test_later_attempts_remember_that_a_temporary_result_was_written_again` and
  `test_exclusion_dismisses_a_temporary_result`.
  `tests/cluster/checkpoint/test_checkpoint_limits.py::test_resumed_job_ignores_a_removed_file_of_a_killed_worker` has the
  immediate kill, and is expected to fail.
- **Cost:** None.
