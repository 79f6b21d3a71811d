# With two stage-outs into one archive directory, a restart can restore a result twice

State: open

- **Found by:** a developer (a model), as the rest of [another bug](checkpoint-shared-archive-restores-foreign-results.md).
- **Symptom:** A result that `mayfly stage-out` has published after the last commit can appear in both directories of the
  resumed job. By reading, so do the results of an earlier release. A separate `ARCHIVE_DIR` for each avoids it.
- **Cause:** Those lines of the result list have no store path.
- **Fix:** None for that. The same entry first showed an omission, in 6 of 13 runs: the recovery of the other stage-out gave
  a publication its own store path. It now gives it none.
- **Test:**
  `tests/cluster/checkpoint/test_result_layouts.py::test_publication_after_the_commit_is_not_restored_in_another_directory`,
  expected to fail. `test_result_of_a_command_is_restored_only_in_its_own_directory` has the omission.
