# An interrupted stage-in deleted files that the job wrote after its exit

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 10 of 12 closed files vanished seconds after `mayfly stage-in` had exited (2 of 2 runs).
- **Cause:** A cancelled copy undid itself by unlinking the name, whatever inode that had by then. The command did
  not wait for the cancellation.
- **Fix:** Stage-in fills an unnamed file, and links it only while the attempt is active and the name is unchanged,
  so there is nothing to undo. An interrupted command waits until no node can change a name any more.
- **Test:** `InterruptedStageInTest.KeepsWhatTheApplicationWritesAfterwards`; it fails without the fix.
- **Cost:** about three more requests for each file over 256 KiB (not measured). A replaced file needs space for
  both versions, or is removed first.
