# A lock file that is removed after the marker prevents every commit

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The program writes its pid to a file, reopens it for `flock`, and unlinks it after each marker. The
  archive gets nothing.
- **Cause:** The cut waited for that open file, and took its removal for the loss of a part.
- **Fix:** A file that the generation has written and closed, and has not overwritten since the marker, is committed as
  it was then.
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `LockFileMayBeRemovedAfterTheMarker`.
- **Cost:** None.
