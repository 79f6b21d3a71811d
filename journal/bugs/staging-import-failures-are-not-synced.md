# The failures of an overlapped stage-in were appended to the report without `fsync`

State: fixed

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** Not seen. A power failure could have left a report without them.
- **Cause:** The lines were only flushed.
- **Fix:** They are synced, and errors of the sync and the close are reported.
- **Test:** none: no fixture drops unsynced data of a real file.
- **Cost:** none.
