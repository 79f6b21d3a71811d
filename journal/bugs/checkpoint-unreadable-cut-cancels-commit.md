# A cut that cannot be copied cancels the running commit

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** COMMAND fails after it has overwritten a generation for which there was no space to clone. Nothing is
  committed.
- **Cause:** After COMMAND's end, any later cut superseded the commit in progress.
- **Fix:** Only a cut whose files are all held, and unchanged or cloned, does.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_limits.py::test_cut_without_a_clone_does_not_cancel_the_running_commit`.
- **Cost:** None.
