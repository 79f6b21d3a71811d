# The job after one that had emptied its checkpoint lacked input with the same names

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A job consumed its queue, removed all files but not the directory, and succeeded. The next job's queue
  was empty.
- **Cause:** [The mark of an emptied checkpoint](staging-finished-job-with-empty-directory-is-carried.md) applied only
  to reports.
- **Fix:** Such a commit leaves no input out, like one without directories. That also gave an in-place job the marker
  that a failed attempt had staged out, so in-place jobs are excepted: see [what
  remains](checkpoint-input-after-a-finished-job-is-wrong.md).
- **Test:** `tests/cluster/checkpoint/test_checkpoint_inputs.py`. [A later rule](../checkpoint-inputs.md) has replaced this
  fix: no stage-in supplies files of a checkpoint.
- **Cost:** A finished job that is started again repeats its tasks.
