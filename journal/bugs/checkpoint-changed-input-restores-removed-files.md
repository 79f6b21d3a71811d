# Any new path in the input brought back all files that the checkpoint had removed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A job that staged a directory in and out in place resumed with its finished tasks, and with a part of
  an uncommitted generation.
- **Cause:** [The digest of the input's paths](staging-stage-in-restores-deleted-checkpoint-file.md) said only that
  something had changed, and the job's own stage-out changed it.
- **Fix:** The control directory lists the paths of each digest. A restart stages in only those that neither this
  listing nor the result list has. If these are too many for a filter, it excludes the removed ones instead, and fails
  if those are too many too.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_inputs.py`. [A later rule](../checkpoint-inputs.md) has replaced this
  fix: no stage-in supplies files of a checkpoint.
- **Cost:** One more file in the control directory; without it, as after an earlier release, all input is staged in.
  An empty directory that the user adds to an input which the job stages out in place is left out.
