# Two of 30,000 simulator seeds failed

State: fixed

- **Found by:** the simulator.
- **Symptom:** Seed 24068: a node opened an unlinked file, was evicted for 15 s, and got `EIO` from `flock` at
  its rejoin. Seed 24931: two shards never synced between the last two members. The seeds change with the code.
- **Cause:** In the first, no poll had listed the node as a user of the orphan when its eviction ended its hold, so
  [the file was freed](mount-pause-loses-unlinked-file.md). In the second, the primary's disk had corrupted blocks
  and the other holder had died silently, so [backfill waited](core-corrupt-block-delays-reprotection.md).
- **Fix:** Those of the two bugs.
- **Test:** Likewise.
- **Cost:** Likewise.
- **Failed attempts:** Both were first taken for gaps in the checks, the second for copies that did not fit. The
  trace with `--frames` refuted that: the primary sent no page that could have been refused.
