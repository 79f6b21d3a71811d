# A leader that could send but not receive stalled calls for up to 9 s

State: fixed

- **Found by:** the simulator.
- **Symptom:** In 21 of 30 seeds. The test dropped the renewals that caused it.
- **Cause:** The deposed leader's renewals reached its successor, which kept renewing a lease that its holder
  never learned of.
- **Fix:** A renewal says whether its sender takes itself for the leader, and another leader does not count
  it. A deposed leader that can receive asks again after the next heartbeat.
- **Test:** `OneWayPartitionTest` in `tests/unit/membership`, now without its filter. The earlier failures are in
  [leader-overload.md](../leader-overload.md).
- **Cost:** A renewal has a new field.
