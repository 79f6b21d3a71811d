# An unlink right after a node's rejoin could free a file that it had open

State: fixed

- **Found by:** the simulator.
- **Symptom:** 2 of 95,000 seeds. A write through the descriptor gave `EIO`.
- **Cause:** The rejoined node renewed its entry in the list of users before it had a hold. The unlink skipped it as
  a user, since its lease id was current, and did not recall it as a holder.
- **Fix:** `AddUser` also makes its sender a holder.
- **Test:** `OrphansTest.OpenFileOutlastsAnUnlinkBeforeItsRejoinedUserHasAHold` in `tests/unit/fs`.
- **Cost:** None.
