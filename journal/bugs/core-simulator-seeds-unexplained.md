# Two of 30,000 simulator seeds fail

State: open

- **Found by:** the simulator.
- **Symptom:** Seed 24068: a node opens an unlinked file, is evicted for 15 s, and gets `EIO` from `flock` at
  its rejoin, for which the checker knows no cause. Seed 24931: of the last two members, one has 323 KiB of
  RAM and a failed disk, and two shards never sync to it. The seeds change with the code.
- **Cause:** Not established. Both traces suggest a gap in the checks: the file was freed during the eviction,
  and the copies do not fit.
- **Fix:** None.
- **Test:** `mayfly-simulator --trace SEED`.
- **Cost:** None.
