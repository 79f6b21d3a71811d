# A sole survivor showed changes that were later reverted

State: fixed

- **Found by:** the simulator.
- **Symptom:** A lookup showed a create or rename that had failed with `EIO`. The other member did not show it, and
  a failover to that one reverted it.
- **Cause:** A primary changes records before the backup answers, and served them when it was left alone.
- **Fix:** A sole survivor reads its primary copies without the uncommitted mutations. [A narrower
  disagreement](core-separated-members-disagree.md) remains.
- **Test:** `SoleSurvivorTest.SeparatedPrimaryShowsNoChangeThatItsBackupLacks` in `tests/unit/fs`.
- **Cost:** None.
