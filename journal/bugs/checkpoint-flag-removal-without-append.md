# The removal of a flag file was committed without the append before it

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After the marker, a worker with an open file was terminated. The program appended a record, removed the
  empty file `evaluation.pending` and failed. The restart had neither the flag nor the record, and skipped the work.
- **Cause:** [The fix for torn appends](checkpoint-torn-append-follows-marker.md) reverted the appends in
  `MarkerPolicy::amend_cut`, but kept the removals of empty files and the renames of late parts.
- **Fix:** If there are both, the previous cut stands.
- **Test:** `FlagRemovalIsNotCommittedWithoutTheAppendBeforeIt` in `tests/unit/staging/declared_marker_test.cc`.
- **Cost:** None.
