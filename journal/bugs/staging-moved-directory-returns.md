# An empty directory that was moved out of the results could return in a recovery

State: fixed

- **Found by:** the simulator.
- **Symptom:** `RecoveryRuleTest.DeletedAndMovedDirectoriesDoNotReturn` failed after unrelated changes of message
  timing.
- **Cause:** If a directory's primary had always refused to walk it, only another node knew its hidden location.
  That node forgot it, assuming that the primary had taken over.
- **Fix:** The node asks the primary, and then all others, and removes the location if none uses it.
- **Test:** `RecoveryRuleTest.MovedDirectoryThatItsPrimaryNeverWalkedDoesNotReturn`; it fails without the fix.
- **Cost:** one call for each directory whose walker changes, and one for each node if it has moved.
- **Failed attempts:** the first commit lacked the handler of the query, and the older test passed nevertheless.
