# With two stage-outs into one archive directory, a restart can restore a result twice

State: open

- **Found by:** a developer (a model), as the rest of [another bug](checkpoint-shared-archive-restores-foreign-results.md).
- **Symptom:** A file that `mayfly stage-out` has published after the last commit, from a store path outside the job's stage-outs, appears in
  each of their directories in the resumed job. By reading, so do the results of an earlier release. A separate `ARCHIVE_DIR` for each avoids it.
- **Cause:** Those lines of the result list have no store path.
- **Fix:** [For files within the job's stage-outs](checkpoint-publication-turns-file-into-directory.md). Restoring the others nowhere was rejected:
  such a file may have replaced a result that the checkpoint needs. The same entry first showed an omission, in 6 of 13 runs: the
  recovery of the other stage-out gave a publication its own store path.
- **Test:** `tests/cluster/checkpoint/test_result_layouts.py::test_publication_from_a_third_directory_is_restored_at_most_once`,
  expected to fail. `test_result_of_a_command_is_restored_only_in_its_own_directory` has the omission.
