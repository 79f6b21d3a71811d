# A declared generation is skipped if it is overwritten before its copy, and has no clone

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** The job warns, and the previous commit stays. It needs a store with less free space than twice the
  uncommitted files, or a change after the leader has died or a node has joined.
- **Cause:** Only a clone keeps the declared bytes of an overwritten file.
- **Fix:** None was tried. The overwrite could wait until its file has been copied.
- **Test:**
  `tests/cluster/checkpoint/test_skipped_generations.py::test_generation_outlasts_an_overwrite_without_space_for_a_clone`,
  expected to fail.
