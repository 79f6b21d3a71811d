# A partition beyond `--io-timeout` damaged a mapped file whose program made no call

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 3 of 3 runs with a dirty page, `--io-timeout 5s` and a partition of 10 s. The `msync` after the rejoin gave `EIO`.
- **Cause:** [dropping the pages of a node without a lease](mount-isolated-node-maps-stale-bytes.md) started their writeback
  just when it could not succeed.
- **Fix:** after that drop, writebacks wait for the lease for up to 35 s before their timeout begins. By then the kernel
  would have started them itself, so a longer partition damages the file as it always has.
- **Test:** `test_dirty_page_outlasts_a_partition_beyond_the_io_timeout` in `tests/cluster/page_cache/test_page_cache_faults.py`.
- **Cost:** on such a node, `msync` and `close` of a dirty mapping [gave `EIO` about 35 s later](mount-isolated-msync-fails-late.md).
- **Failed attempts:** waiting without a limit was rejected without a trial: an `msync` would then never return on a node that
  stays cut off.
