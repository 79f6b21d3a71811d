# Once the membership history exceeded 64 KiB, a restarted daemon never joined

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Two nodes were restarted in turn, and the 44th restart left the store read-only.
- **Cause:** Applying the first page gave each peer the address of an earlier incarnation, so the next page
  was requested from a dead port.
- **Fix:** No change is applied before the last page has arrived.
- **Test:** `ViewLogTest.FetchesALongHistoryWithEarlierAddressesOfItsSource` in `tests/unit/membership`. It failed
  without the fix.
- **Cost:** A failed fetch starts again at its first page.
