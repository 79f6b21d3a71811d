# The survivor of two nodes could not read input that had not arrived

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Reads never returned if imports were in flight at the crash (every run).
- **Cause:** Those imports waited for the dead backup for ever, and held all slots for reading the archive.
- **Fix:** Reads of data that the store cannot take have their own slots.
- **Test:** `OverlappedSurvivorTest.ReadsFromTheArchiveWhileImportsWaitForTheDeadNode`; it fails without the fix.
- **Cost:** up to another quarter of staging's memory budget in a full or read-only store.
