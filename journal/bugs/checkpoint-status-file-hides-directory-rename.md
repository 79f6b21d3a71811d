# The rename that publishes a generation is not committed after a status file was rewritten

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The program writes `new/DONE` and `progress.txt`, and renames `new`. Every commit has only `new`, so a
  restart starts afresh.
- **Cause:** Any rewritten file outside the directory was taken for the next generation; see
  [checkpoint-moved-backup-completes-generation.md](checkpoint-moved-backup-completes-generation.md).
- **Fix:** It counts only if it lies beside or below another marker, or is larger than the directory and 4 KiB.
- **Test:** `tests/unit/staging/declared_marker_test.cc`, `RenameAboveAMarkerDeclaresIfNothingElseHasChangedOrItMatches`.
- **Cost:** A small part that lies outside all directories with markers is taken for a status file.
