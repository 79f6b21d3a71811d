# The node's block cache counted as the memory of each worker

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** a dask worker with a limit of 500 MB read slabs and kept none. dask paused it for good at 80% of that limit.
- **Cause:** each block that a process copied from the mapped cache stayed in its resident set, up to 1/64 of `--memory`.
- **Fix:** a process touches the first 1,024 windows of 64 KiB that it needs, and reads other blocks with `pread` of the cache's descriptor.
- **Test:** `test_block_cache_adds_little_to_the_resident_set_of_a_reader` in `tests/cluster/preload/test_client_memory.py`. The old
  library had 238 MiB of shared memory resident there.
- **Cost:** a further descriptor, and slower repeated reads. One process opened, read and closed slabs of 300 MiB in three passes. These
  are the microseconds for each slab in three alternating runs, on a busy machine:

  | Slab | First pass, before | After | Third pass, before | After |
  |---|---|---|---|---|
  | 64 KiB | 49, 52, 52 | 50, 51, 49 | 34, 35, 35 | 48, 47, 34 |
  | 4 KiB | 21, 26, 31 | 19, 20, 25 | 16, 16, 16 | 17, 18, 18 |
- **Failed attempts:** reasoned and rejected: unmapping the cache after each 64 MiB, which would cost a page fault for most blocks of every pass.
- **What remains:** large reads still add up to 256 MiB of lent pages, and the whole cache counts against `ulimit -v`.
