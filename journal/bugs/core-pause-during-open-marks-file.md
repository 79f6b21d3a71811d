# A pause during a writable `open` made the stage-out fail a closed file

State: fixed

- **Found by:** an independent tester (a model), in 5 of 5 runs.
- **Symptom:** Workers open, append and close. Their node pauses beyond its lease. Every call succeeds, but the stage-out fails the files as partial.
- **Cause:** The primary had registered the opener, and marked it at the eviction. The repeated request had no `open_serial`, which was
  set only after a reply. The primary guessed from that that the daemon had restarted, and made the mark permanent.
- **Fix:** The guess is deleted. A mark has the lease id of its eviction, and each report has the first lease id under which the
  node's record of the file asked to write it. A report clears only the marks from that id on.
- **Test:** `InterruptionTest.EvictionDuringAnOpenLeavesNoMark`. `RepeatedOpenOfARestartedNodeKeepsTheMarkOfItsPredecessor`, with the planted
  bug `report_covers_predecessor`, covers the opposite error.
- **Cost:** 4 bytes in each report, writer and mark.
- **Failed attempts:** None built. Setting `open_serial` before the first request would be one line, but if that request never arrives, its
  repetition clears the mark of a crashed predecessor, and half a file is published.
