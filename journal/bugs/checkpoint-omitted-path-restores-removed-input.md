# A restart brought back a removed input whose name a new open file had

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The removal of an input was committed. A new file with its name was open, or had a dead writer, at a
  later marker. The restart had the original input.
- **Cause:** The manifest listed [each omitted file](staging-dead-writer-drops-staged-in-file.md) as possible input.
- **Fix:** After the first commit, it lists only the paths that the previous manifest lists.
- **Test:**
  `tests/cluster/checkpoint/test_checkpoint_restarts.py::test_open_file_brings_back_only_input_that_no_commit_has_removed`.
- **Cost:** None.
