# A stage-in that was repeated after an interruption exited with 0 and lacked files

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 1 to 3 of 8 files were missing in most rounds, if the first command was still blocked in the archive.
- **Cause:** The cancelled copy truncated and unlinked the inode that the second job was writing.
- **Fix:** See [the cancelled stage-in](staging-cancelled-stage-in-deletes-file.md).
- **Test:** `tests/cluster/staging/test_staging.py::test_stage_in_that_waited_for_leases_can_be_repeated`; it fails without
  the fix.
- **Cost:** see there.
- **Failed attempts:** `InterruptedStageInTest.CanBeRepeatedAtOnce` passes without the fix: in the simulation the
  second job queues behind the first.
