# With two stage-outs into one archive directory, a restart can omit a result or restore it twice

State: open

- **Found by:** a developer (a model), as the rest of [another
  bug](checkpoint-shared-archive-restores-foreign-results.md).
- **Symptom:** COMMAND publishes one of the two directories with `mayfly stage-out`, commits, and is killed. In 6 of 13
  runs the resumed job did not get that result, although the archive has it. It exits with 0 if it creates the
  directory. By reading, results of an earlier release, and those that only the command has published, appear in both
  directories. A separate `ARCHIVE_DIR` for each avoids it.
- **Cause:** Those lines of the result list have no store path. The omission was not traced.
- **Fix:** None was tried.
- **Test:**
  `tests/cluster/checkpoint/test_result_layouts.py::test_result_of_a_command_is_restored_only_in_its_own_directory`,
  expected to fail.
