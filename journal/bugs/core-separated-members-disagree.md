# The last two members, or a sole survivor, show changes of names that are later reverted

State: open

- **Found by:** the simulator.
- **Symptom:** While they cannot reach each other, a lookup may show a create or rename that was never
  acknowledged.
- **Cause:** A primary changes records before the backup answers, and cannot know whether the backup has them
  too.
- **Fix:** None built. Either answer can differ from that of the other member, and refusing the lookup would
  keep the stage-out from listing the directory.
- **Test:** `ExpectedFailureTest.TwoSeparatedMembersAgreeOnAnUnacknowledgedName` in `tests/fs`.
- **Cost:** None.
