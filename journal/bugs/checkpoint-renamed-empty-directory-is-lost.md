# An empty directory that is renamed after the marker has neither name

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The commit lacked it, and so did the partial directory (3 of 3 runs).
- **Cause:** `MarkerPolicy::amend_cut` left new directories to the next generation, but committed the removal of old
  ones.
- **Fix:** A renamed directory keeps its old name until the next marker.
- **Test:** `EmptyDirectoryThatIsRenamedAfterTheMarkerKeepsItsOldName` in `tests/unit/staging/declared_marker_test.cc`.
- **Cost:** None.
- **Failed attempts:** Keeping all removed directories would have restored a lock that the program takes by `mkdir`.
