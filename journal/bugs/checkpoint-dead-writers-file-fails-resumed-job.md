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
- **Fix:** None. The regression is kept because the bug before the check was worse: a job that lacked a closed result
  exited with 0. This one loses nothing, and its message names the copy.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_limits.py::test_resumed_job_ignores_a_removed_file_of_a_killed_worker`,
  expected to fail. No test has the node's death.
- **Cost:** None.
