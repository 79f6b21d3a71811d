# After a revert to the previous commit, an in-place job's report does not verify

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A job that stages its checkpoint directory in and out in place is preempted and reverted. Each restart
  exits with 122 and names one input that the checkpoint lacks. Once the user has moved them all, the job succeeds, but
  `mayfly verify` fails for a moved file that an earlier attempt had staged out. Deleting `input-paths-*` instead, which
  the message also offers, stages the reverted generation in again.
- **Cause:** `check_unaccounted_inputs` returns at the first path. A resumed job carries the report lines of earlier
  attempts also for missing files, so that `mayfly verify` detects a lost result.
- **Fix:** None. The exit codes are a regression from [the check of the input](checkpoint-deleted-manifest-restores-removed-input.md).
  It is kept because the bug before it was worse: the revert silently had no effect on such a job.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_inputs.py::test_report_of_a_reverted_in_place_job_verifies`, expected to fail.
- **Cost:** None.
