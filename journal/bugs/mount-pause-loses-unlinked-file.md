# One pause lost an open file that another node unlinked meanwhile, or a temporary file in a full store

State: fixed

- **Found by:** an independent tester (a model), and the simulator.
- **Symptom:** I/O through the descriptor gave `EIO`, in every run.
- **Cause:** A primary could not tell a file that an evicted node had open from one that it had cached. It also
  took silence for death once space was short, or while the file's stage-in was incomplete.
- **Fix:** A replicated list of users. An application's read-only open adds its node before it returns, and an
  evicted writer is added when its registration ends. Only the node's answer or its known death removes it. The
  stage-in completes an unlinked file that has users.
- **Test:** `OrphansTest.OpenFileOutlastsAnUnlinkDuringAPauseUntilItIsClosed` and
  `OutlastsAPauseOfItsUserInAFullStore` in `tests/unit/fs`, and `test_open_file_outlasts_an_unlink_during_a_pause`. The
  simulator no longer accepts `EIO` for such a file.
- **Cost:** A node's first read-only open of a file within a second is a replicated mutation, so it also waits for
  the eviction of a failed backup. The files that a silently dead node had open
  [keep their space](core-orphans-of-a-silent-node.md) in a full store too.
- **Failed attempts:** Keeping each file that a node in its grace period may have held. After a silent crash, files
  that the node had merely read were never freed, and 11 of the S3 fault tests found leaks. Sending the record after
  the open has returned was only reasoned about: a node that is cut off opens cached files until its lease ends.
