# A new file that is open at the marker is committed half written if its writer dies after the marker

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A child had written half of `optimizer`, which had no sibling, when `DONE` was written. It then got
  `SIGKILL`. The commit had the half file. With the death before the marker, the file is left out.
- **Cause:** `MarkerPolicy::resolve_open_files` takes the abandoned file from `open_parts`, but leaves it in the entries
  of the cut, as for a log.
- **Fix:** It removes the file from the cut if that was [new](checkpoint-dead-appender-drops-file.md) at the marker.
- **Test:** `DeclaredMarkerFaultTest.NewFileWhoseNodeDiesAfterTheMarkerIsLeftOut` in `tests/unit/staging`, and
  `test_new_file_whose_writer_dies_after_the_marker_is_left_out` in `tests/cluster/staging/test_killed_writers.py`.
- **Cost:** A new log whose writer dies while the cut waits for it is left out too.
- **Failed attempts:** The first version aborted the leader, because `HeldFiles::update_entries` expected every held path.
  The cluster test passed all the same, since nothing was committed; it now requires the other file.
  The second version took every file for new whose path the last commit lacked. It dropped a committed file whose
  directory had been renamed, and a closed one that was open again for appends. An independent tester (a model) found
  that before it was merged; `DeadWriterTest` covers both.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
