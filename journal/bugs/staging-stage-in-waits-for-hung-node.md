# A stage-in waited for a node whose archive calls hung

State: fixed

- **Found by:** an independent tester (a model), on 256 machines.
- **Symptom:** A stage-in waited 70 s for one machine while the others idled.
- **Cause:** The node kept its lease, and only stage-outs were taken from a node with a hung archive.
- **Fix:** [Idle nodes take over](../staging-takeover.md) its queued and running work, and its imports read through another node.
- **Test:** `SeededTakeoverTest.StageInDoesNotWaitForAHungNodeWhichLaterChangesNothing`, and the same for an import.
- **Cost:** A file that waits on every node, such as one on tape, is opened again: by an import each time that its wait doubles, and by a stage-in after 2 s and 130 s.
