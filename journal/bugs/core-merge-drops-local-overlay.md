# Two pauses and a crash silently turned synced files into zeros

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A node that held both the old copy of a shard and an overlay of more than one page merged them.
  3 of 4 MiB of a file read as zeros, and stage-out succeeded (5 of 5 runs).
- **Cause:** The data of a local overlay moves at the promotion, unless a later overlay supersedes it. Each
  page after the first also counted as superseding its own overlay. No overlay in the simulator or in a
  directed test had a second page.
- **Fix:** A page supersedes only the earlier overlays.
- **Test:** `ReprotectionTest.MergeKeepsEveryPageOfALocalOverlay` in `tests/unit/replication`. It failed without
  the fix.
- **Cost:** None.
