# A commit makes an input give `EIO` if that is a hard link of a checkpoint file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A commit removes the checkpoint file before the input has arrived. Reads give `EIO`, and the job names
  the file and exits with 122.
- **Cause:** The removal changes the inode's ctime, by which an overlapped stage-in detects a changed input.
- **Fix:** If a restored file has several links, `mayfly run` lists the inputs and the checkpoints. If it finds
  another link there, COMMAND waits for the stage-in, with a message. Two links within one checkpoint failed in the
  same way.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_path_conflicts.py::test_commit_does_not_fail_an_input_that_is_a_hard_link`;
  both cases were seen to fail without the fix.
- **Cost:** A restart makes one more `stat` for each checkpoint file. With links elsewhere, as after `cp -al`, one
  process lists all input before COMMAND starts; not measured.
- **Rejected:** Reasoned, not tried: ignoring the ctime would serve a mixture of two versions after a rewrite that
  keeps the mtime; comparing link counts fails because the previous commit adds a link; and waiting whenever a file
  has several links would end the overlap for all who keep backups that way.
