# The unsynced writes of some dead writers are committed

State: open

- **Found by:** its author (a model), as the remainder of [the fix for torn
  appends](checkpoint-torn-append-is-committed.md).
- **Symptom:** A file was closed with data. A writer appended to it and died with its node, or shared it with another
  writer, or overwrote bytes that no commit has. A later marker commits the file with those writes. The directory had that
  state, but the file may end in half a record.
- **Cause:** Only the writer's node knows which bytes are its own, and nobody has the overwritten ones.
- **Fix:** None. Shortening the file could drop another writer's closed lines, leaving it out [loses its closed
  contents](checkpoint-dead-writer-drops-extended-file.md), and refusing the marker would end all commits. For a dead
  node, the inode would have to record each append's handle; that has not been tried.
- **Test:** `CommitOmitsTheAppendsOfADeadNode` in `tests/staging/declared_marker_test.cc`, expected to fail.
- **Cost:** None.
