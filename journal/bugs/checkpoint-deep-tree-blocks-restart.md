# 100 nested new directories prevent the commit and every restart

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `File name too long`, with exit code 122.
- **Cause:** Each new level had a hidden name of 43 bytes.
- **Fix:** Only the outermost new directory has one.
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `OnlyTheOutermostNewDirectoryHasAHiddenName`.
- **Cost:** None.
