# A new file that is open at the marker is committed half written if its writer dies after the marker

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A child had written half of `optimizer`, which had no sibling, when `DONE` was written. It then got
  `SIGKILL`. The commit had the half file. With the death before the marker, the file is left out.
- **Cause:** `MarkerPolicy::resolve_open_files` takes the abandoned file from `open_parts`, but leaves it in the entries
  of the cut, as for a log.
- **Fix:** None. It was found too late in the round, and no fix has been tried.
- **Test:** `test_new_file_whose_writer_dies_after_the_marker_is_left_out` in `tests/cluster/test_killed_writers.py`, an
  expected failure. It is not strict, because the cut races with the death.
- **Cost:** None.
