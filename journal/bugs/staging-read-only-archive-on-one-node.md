# One node's read-only archive mount cost its share of the results

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 16 of 60 files were retried only there, and were given up (2 of 2 runs).
- **Cause:** Only a missing mount moved work to another node.
- **Fix:** After an archive fault, a node writes a probe file before it takes work. It refuses while that fails and
  succeeds on the sender.
- **Test:** `FinalStageOutTest.OtherNodesWriteForOneWithAReadOnlyMount`; it fails without the fix.
- **Cost:** two probes for each batch during an outage.
- **Failed attempts:** Without the sender's probe, an archive that was read-only everywhere moved all work, and
  files that could have been skipped failed.
