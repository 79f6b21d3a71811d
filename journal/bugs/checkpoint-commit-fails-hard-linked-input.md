# A commit makes an input give `EIO` if that is a hard link of a checkpoint file

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A commit removes the checkpoint file before the input has arrived. Reads give `EIO`, and the job names
  the file and exits with 122.
- **Cause:** The removal changes the inode's ctime, by which an overlapped stage-in detects a changed input.
- **Fix:** None. Ignoring the ctime would serve a mixture of two versions after a rewrite that keeps the mtime;
  comparing link counts fails because the previous commit adds a link; and waiting for all input would delay the first
  commit for the whole stage-in. These were reasoned about, not tried.
- **Test:** `tests/cluster/test_checkpoint_path_conflicts.py::test_commit_does_not_fail_an_input_that_is_a_hard_link`,
  an expected failure.
