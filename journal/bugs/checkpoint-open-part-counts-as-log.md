# A part that stays open after the marker can count as a log

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** It is committed without the bytes that the program still buffers: after 30 s if it is new and has no
  sibling, and otherwise once later markers have followed it. Conversely, a part without a committed version, or
  beside sibling markers, is committed with what the next generation overwrites before its close.
- **Cause:** Nothing in the store tells such a part from a log, and a log must not prevent commits. A close may
  also rewrite a header, as HDF5 does.
- **Fix:** None. `OnlyTheFirstMarkerWaitsForALog` makes the calls of the test below, and requires the commit.
  The buffered bytes exist only in the program, so no rule can commit them, and waiting for them gives a job with an
  open log no commit at all.
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `NewPartThatStaysOpenAfterTheMarkerIsNoLog`, expected to fail.
- **Cost:** None.
