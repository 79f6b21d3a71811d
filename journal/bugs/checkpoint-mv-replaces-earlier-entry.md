# `mv` replaces an earlier result that it should have kept or moved into

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `mv scan results/done` makes `scan` that directory, and `mv -n` or `mv -b` destroys an earlier result, with
  exit code 0.
- **Cause:** `mv` first tries `RENAME_NOREPLACE`, and acts on its `EEXIST`. Every rename counted as creating its target anew.
- **Fix:** The rename itself restores its target if it may not replace it, or if it moves a file onto a directory. One case
  is a guess: a directory that has the target's name, or an entry named like one of its results, counts as a repetition of
  that step and replaces it, as the manual had promised. It is wrong for a container directory that shares such a name.
- **Test:** `tests/cluster/checkpoint/test_result_layouts.py::test_mv_moves_into_an_earlier_directory` and
  `test_mv_keeps_an_earlier_result_on_request`; seen to fail without the fix.
- **Cost:** A direct `RENAME_NOREPLACE` onto an earlier file now gives `EEXIST`. A repeated directory with other names moves
  into the earlier one, as on a disk.
- **Failed attempts:** Reasoned and rejected: always restoring. A repeated `mv temporary/step5 results/step5` would silently
  give `step5/step5`.
