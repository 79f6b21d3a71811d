# A GET just after a writer's close returns two versions

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A file is closed, a GET starts at once, and another node overwrites the file during the
  download: status 200 with mixed bytes in 5 of 91 rounds.
- **Cause:** A writer's registration ends after its close has returned. The download saw a writer, and
  therefore made no check for changes.
- **Fix:** A download that sees a writer first drops the registrations of closed ones. Every download then
  fails if the file got a new writer or was truncated, by counters instead of the ctime.
- **Test:** `ObjectReaderTest.ChangeIsDetectedWhileAClosedWriterIsStillRegistered`, which failed without the
  fix.
- **Cost:** A GET of a file with a writer polls that writer; not measured.
- **Failed attempts:** Dropping closed registrations alone left 3 mixed downloads in 901: a preloaded close
  had returned before the daemon knew of it. With the unconditional check there were none in 726.
