# After a revert to the previous commit, an in-place job's report does not verify

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A job that stages its checkpoint directory in and out in place is preempted and reverted. Each restart
  exits with 122 and names one input that the checkpoint lacks. Once the user has moved them all, the job succeeds, but
  `mayfly verify` fails for a moved file that an earlier attempt had staged out. Deleting `input-paths-*` instead, which
  the message also offers, stages the reverted generation in again.
- **Cause:** `check_unaccounted_inputs` returns at the first path. A resumed job carries the report lines of earlier
  attempts also for missing files, so that `mayfly verify` detects a lost result.
- **Fix:** [No stage-in supplies files of a checkpoint](../checkpoint-inputs.md). The job's own copies are left out, so
  the user moves no file.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_inputs.py::test_report_of_a_reverted_in_place_job_verifies`.
- **Cost:** None.
