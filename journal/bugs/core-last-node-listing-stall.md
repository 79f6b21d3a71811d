# A listing on the last node hung for the whole I/O timeout

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 2 of 24 listings that began within 2 s of the peer's death, beside a write in flight.
- **Cause:** A local batch waited for a commit that needed the dead backup. Only single requests were repeated
  after 2 s.
- **Fix:** Batches have the same timeout.
- **Test:** `SoleSurvivorTest.ListingDoesNotWaitForACommitThatNeedsTheDeadPeer` in `tests/unit/fs`. It failed
  without the fix.
- **Cost:** None.
