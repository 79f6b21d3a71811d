# A generation was not committed if a scan met its empty marker before the close

State: fixed

- **Found by:** a cluster test.
- **Symptom:** Without `--checkpoint-marker`, a job that completed its generation after `SIGTERM` exited with 123: "the
  marker has not followed the change". `test_interrupted_jobs.py` failed in 3 of 73 runs of one case.
- **Cause:** An empty file is announced at its close. A scan before that gave it the time of the previous scan, which
  precedes the parts. The close does not change the ctime, so the later scans ignored the announcement.
- **Fix:** An announcement of an empty file counts even if its ctime is unchanged.
- **Test:** `ChangeOrderTest.EmptyMarkerThatIsScannedBeforeItsCloseIsNewest`.
- **Cost:** None.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
