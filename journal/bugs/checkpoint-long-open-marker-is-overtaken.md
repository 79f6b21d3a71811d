# A process that polls for the existence of a marker that stays open can overtake it

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** The marker stays open for over 1 s, and the part that the process then writes is committed beside it. So
  is that of a rank which does not wait for the marker at all.
- **Cause:** The store gets the same changes from a program that opens its marker, writes its parts and then the marker,
  and that one needs the commit.
- **Fix:** None. Keeping the lock until the close would deadlock that program, and skipping the generation would never
  give it a commit. In a rewritten generation both programs truncate the marker, write a part, and write and close the
  marker; `MarkerThatStaysOpenDelaysItsWriterOnlyOnce` requires the commit for that order. Only the poll differs. It is no
  evidence: a monitor may poll the marker of the correct program, and a rank that does not wait makes no such call.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_limits.py::test_part_that_follows_an_existing_marker_is_not_committed`,
  expected to fail.
- **Cost:** None.
