# An `O_RDWR` open waited for all dirty pages of other nodes

State: fixed

- **Found by:** an independent tester (a model), in [a fix](mount-interleaved-rows-fail.md) that had not been released.
- **Symptom:** beside a dirty mapping of 200 to 400 MiB the open took 2 to 5 s. If the mapper's link had 1 Mbit/s, it did not return in 90 s.
- **Cause:** the open announced its writer with the request that older kernels need for the stores of `munmap`, and that includes a writeback.
- **Fix:** the announcement is an action of its own. The mapper reads only the bases of which it has no copy, and replies after at most 5 s.
- **Test:** `test_open_waits_for_no_writeback_of_another_node` in `tests/cluster/page_cache/test_page_records.py`.
- **Cost:** a further `MountAction` on the wire.
- **Failed attempts:** none.
- **What remains:** before Linux 6.16 an open still waits for those writebacks, as it always did.
