# A restart lacks a staged-in checkpoint file that was renamed before its writer died

State: fixed

- **Found by:** its author (a model), as the remainder of the fix for staged-in files that a commit omits.
- **Symptom:** A job renames an input in the checkpoint directory. A writer extends it and is killed before the first commit.
  Later attempts have the file under neither name. The input directory still has it.
- **Cause:** The commit omits the file, and names it by its new path. The input has only the old one, which counts as removed.
- **Fix:** An input is closed contents, so the commit [has it](checkpoint-dead-writer-drops-extended-file.md) under its new
  name.
- **Test:** `test_restart_has_a_renamed_input_whose_writer_has_died` in `tests/cluster/checkpoint/test_checkpoint_restarts.py`.
- **Cost:** The input is copied to the archive.
