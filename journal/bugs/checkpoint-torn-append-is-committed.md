# A marker commits a dead writer's torn appends

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** A part was closed with data, and a process that appended to it died. The next marker commits the part
  under its final name, with those appends. The directory had that state, but the file may end in half a record.
- **Cause:** Since [the fix for dropped files](checkpoint-dead-appender-drops-file.md), `MarkerPolicy` takes such a part
  for a log.
- **Fix:** [The contract](../checkpoint-contract.md): a dead writer's file makes the commit unclean. The user accepts it
  with `--allow-unclosed`, or selects the last clean commit.
- **Test:** `IsNamedAndStopsARestartUntilTheUserDecides` in `tests/unit/staging/unclean_commit_test.cc`.
- **Cost:** None.
- **Failed attempts:** Cuts ended the file before the range that its only handle had written since the last close or
  sync. That [lost records on which the marker relied](checkpoint-shortened-file-loses-records.md), and was reverted.
