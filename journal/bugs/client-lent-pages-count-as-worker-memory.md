# Up to 256 MiB of lent pages count as each large reader's memory

State: open

- **Found by:** a developer (a model), as the rest of [another bug](client-block-cache-counts-as-worker-memory.md).
- **Symptom:** They enter its resident set, by which dask or Slurm may limit it. The whole block cache also counts
  against its `ulimit -v`.
- **Cause:** The process maps [the daemon's receive buffers](../lent-reads.md) and its cache.
- **Fix:** None was tried.
- **Test:** None: the lent pages reach that size only with daemons of many GiB.
