# `recover --replace` put a stale precopy over the version that the final stage-out had published

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** It happened if the published version had the older mtime, as after renaming an earlier file into
  place (3 of 3 runs).
- **Cause:** A later version was recognized by comparing mtimes.
- **Fix:** Every precopy records which file had its name, or that none had. Once the final stage-out has begun, any
  other file under that name stays. For older journals the ctime alone decides.
- **Test:** `RepeatedRecoveryTest.PublishedVersionWithAnOlderMtimeStays`; it fails without the fix.
- **Cost:** one `lstat` for each precopy in an existing directory (not measured), and the journal field `name_free`.
- **Failed attempts:** Journaling each final copy before its rename was rejected unbuilt: a full archive has no
  space for the record.
