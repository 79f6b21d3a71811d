# A PUT on a healthy node got 503 when another node failed

State: fixed

- **Found by:** CI, once, in `test_objects_keep_the_promises[pause_until_evicted]`.
- **Symptom:** A PUT that had waited for a failover got 503 with "Stale file handle", and stored nothing. With 36 threads
  that put empty objects during four evictions, 4 of 4 runs had such errors.
- **Cause:** The old primary had committed `CreateUnnamedFile` without replying. The new primary collected the holds
  before the creator knew the file, and the repeated reply grants none, so only the writer's registration protected the
  file. A link makes the handle read-only before it sends `LinkFile`. A poll of the orphan in that interval removed the
  writer, found no holder, and freed the file.
- **Fix:** After the poll, the primary also asks the file's former writers whether they use it, and records them as holders.
- **Test:** `UnnamedFilesTest.SurvivesAPollDuringItsLinkIfItsCreationSpannedAFailover`, which failed without the fix. The
  load above had no error in 4 runs.
- **Cost:** At most one more recall for each poll of an unnamed file; not measured.
- **Failed attempts:** None. Wrong guess: the recent changes to links and renames. The same load fails without them.
