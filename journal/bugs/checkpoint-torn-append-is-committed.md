# A killed writer's torn appends are committed

State: open

- **Found by:** a review of the code (a model).
- **Symptom:** A part was closed with data, and a process that appended to it was killed. The next marker commits the
  part under its final name, with those appends.
- **Cause:** Since [the fix for dropped files](checkpoint-dead-appender-drops-file.md), `MarkerPolicy` takes such a part
  for a log.
- **Fix:** None has been tried. The commit would have to end the file at its closed size, and still keep a log's lines
  that precede the marker.
- **Test:** `CommitOmitsTheAppendsOfAKilledWriter` in `tests/staging/expected_failures_test.cc`, expected to fail.
- **Cost:** None.
