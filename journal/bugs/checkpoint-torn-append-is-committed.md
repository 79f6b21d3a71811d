# A marker commits a dead writer's torn appends

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** A part was closed with data, and a process that appended to it died. The next marker commits the part
  under its final name, with those appends. The directory had that state, but the file may end in half a record.
- **Cause:** Since [the fix for dropped files](checkpoint-dead-appender-drops-file.md), `MarkerPolicy` takes such a part
  for a log.
- **Fix:** None is possible. A worker that is killed after its last record makes the same calls, and its program needs
  those bytes beside the marker. Refusing the marker would end all commits. [Appends after the last
  marker](checkpoint-torn-append-follows-marker.md) are no longer committed.
- **Test:** `CommitOmitsTheAppendsOfAKilledWriter` in `tests/unit/staging/declared_marker_test.cc`, expected to fail.
- **Cost:** None.
- **Failed attempts:** Cuts ended the file before the range that its only handle had written since the last close or
  sync. That [lost records on which the marker relied](checkpoint-shortened-file-loses-records.md), and was reverted.
