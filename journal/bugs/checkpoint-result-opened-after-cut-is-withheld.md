# A result that is overwritten just after a declaration is withheld

State: open

- **Found by:** a developer (a model), from the design.
- **Symptom:** A program closes a result, declares a checkpoint, and at once opens the result again and overwrites a part of it. If the job ends
  before the next close has been saved, the resumed job gets the torn file as partial, and exits with 123.
- **Cause:** A commit saves its results after the declaration has returned. Removals and renames wait for that, but writes do not, so
  the closed contents may no longer exist.
- **Fix:** None. An overwrite would have to wait for the whole backlog of results, or clone its file as those of the checkpoint's directory do.
  A file in that directory has no such window.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_limits.py::test_commit_has_a_result_that_is_overwritten_after_the_marker`, expected to fail.
- **Failed attempts:** None was built.
