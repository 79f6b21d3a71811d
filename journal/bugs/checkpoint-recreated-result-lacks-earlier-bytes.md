# A resumed job that recreates or renames a continued result loses its earlier bytes

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** The resumed job exits with 0, and its report verifies. After `echo row >> rows.tmp; mv rows.tmp rows.csv`, or a
  `gzip` in place of the `mv`, the new file lacks the earlier attempt's rows, which stay in `rows.tmp`. `zipfile`'s mode `a`,
  tifffile's `append=True` and `[ -f f ] || echo header > f` destroy the earlier file without a warning. SQLite and
  `dd conv=notrunc` replace it with a warning if the new file is not shorter.
- **Cause:** Results are not restored. `check_continuation` sees only a file's last path, and the flags of a program that has
  found its file missing equal those of one that replaces it.
- **Fix:** None. Only a store that shows the earlier results would be exact; see [the design](../partial-results.md).
  Keep such a file in the checkpoint directory.
- **Test:** `tests/cluster/checkpoint/test_unclosed_results.py::test_continued_result_is_partial_after_a_rename` and
  `test_result_that_is_created_instead_of_continued_is_partial`, expected to fail.
- **Cost:** None.
