# A node read as a sole survivor while its peer still changed files

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With one connection of two members blackholed for 4 s, opens of a path that was being replaced gave
  `ENOENT`, and reads gave `EIO` (5 of 5 runs).
- **Cause:** The node's renewals were lost, but its votes kept the leader's lease alive. A sole survivor reads
  without holds, since it assumes that nothing changes.
- **Fix:** A node is a sole survivor only once the last lease that its votes supported has expired too.
- **Test:** `SoleSurvivorTest.NodeThatVotesForItsPeersLeaseIsNoSurvivor` in `tests/unit/fs`.
- **Cost:** Reads on that node wait until the connection is replaced. After the leader's death, reads resume up to
  0.5 s later.
