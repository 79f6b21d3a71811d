# An empty store gave `ENOSPC`, a refused `link` took effect, and a backup moved without end

State: fixed

- **Found by:** the simulator.
- **Symptom:** Once each, in sweeps with partial failures.
- **Cause:** `fallocate` multiplied a node's space by zero storage members. Each retry after a lost grant made
  the backup promise more. The retry of a `link` was refused while its first attempt ran. A copy took more
  space than its offer stated.
- **Fix:** See [failed-disks.md](../failed-disks.md) and [simulator.md](../simulator.md).
- **Test:** `SpaceLedgerTest.LostRepliesDoNotMultiplyAGrant`,
  `RebalancerTest.CopyThatFillsEveryNodeComesToRest` and
  `FullStoreRuleTest.RetryOfALinkInProgressIsNotRefused`. Each also runs with its fix switched off, and
  requires the failure.
- **Cost:** Not measured.
