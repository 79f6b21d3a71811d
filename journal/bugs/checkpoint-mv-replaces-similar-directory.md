# In a resumed job, `mv` replaces an earlier directory that shares a name with its source

State: open

- **Found by:** a developer (a model), as the rest of [another bug](checkpoint-mv-replaces-earlier-entry.md).
- **Symptom:** `mv scan results/done` makes `scan` that directory, with exit code 0, if the two have the same name or an
  entry with the same name. The earlier result of that name is replaced. Listing `results` first avoids it.
- **Cause:** Such a move counts as the repetition of the step that created the directory.
- **Fix:** None.
- **Test:**
  `tests/cluster/checkpoint/test_result_layouts.py::test_mv_moves_into_an_earlier_directory_with_an_equal_entry`,
  expected to fail.
- **Failed attempts:** Reasoned and rejected: always restoring the target. A repeated `mv temporary/step5 results/step5`
  would silently give `step5/step5`. So would requiring all of the earlier entries in the source, if the program adds a marker after the move.
