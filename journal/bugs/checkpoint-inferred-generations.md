# Without a declared marker, generations can be mixed or missed

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A pause or a failure between two files commits a mixed state. A last generation that is written in
  place after a file that was written once is refused. A rewrite that is faster than a clone is never committed. An
  open file that is overwritten keeps its committed version. A commit lacks a result that was deleted before its first
  precopy.
- **Cause:** The ends of generations are guessed. The first two cases look the same as correct programs that need the
  opposite decision.
- **Fix:** None for the guess. A program that writes A and B, rewrites A and fails makes the same calls whether B is
  a part of each generation or a configuration that is written once. The first must not get its last state committed,
  and the second must: the two expected failures differ only in their names and B's size. `--checkpoint-marker` avoids
  the guess. A wrong guess no longer destroys the commit before it:
  `.mayfly-checkpoint/previous` has hard links to the replaced files. An open log is now committed from a cut, with
  its current bytes.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_limits.py` has an expected failure for each of the first two:
  `test_generation_without_a_marker_is_not_mixed_with_the_next` and
  `test_generation_in_place_is_committed_after_a_file_that_was_written_once`. The fix has
  `test_documented_commands_revert_an_inferred_commit` and `test_inferred_commit_has_the_synced_records_of_a_log`;
  `tests/unit/staging/checkpoint_order_test.cc` has `PreviousCommitIsRestorableAfterAKillAtAnyCall`.
- **Cost:** The archive holds the replaced files until the next commit, unless it fills up.
- **Failed attempts:** Two designs were rejected before they were built. Renaming the replaced files away leaves their
  names missing for a moment. Committing the current bytes of an overwritten open file would make every commit an
  instant, but replaces the whole file of an independent worker with a torn one.
