# A disk that fills during re-protection stalls all writers of a half-empty store

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** Six nodes with links of 100 Mbit/s are 40% full. One's disk fills, and another crashes. Writers stall for
  80 s, and get `ENOSPC`. A run with a full disk alone, on links of 12 Mbit/s, also timed out, which is unexplained.
- **Cause:** `Rebalancer::run_rounds` starts no migration while any shard is syncing, unless re-protection has stalled
  for 10 s. So the full node stays full, and every writer soon reaches one of its shards.
- **Fix:** None was tried.
- **Test:** None: re-protection must outlast the writers' timeout, which took 12 GiB of RAM, shaped links and over a
  minute.
