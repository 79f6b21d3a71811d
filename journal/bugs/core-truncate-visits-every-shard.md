# `O_TRUNC` of a huge file gives `EIO` in a loaded store

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** Without a fault, 96 nodes saturate their links, so that a round trip takes 100 ms. Emptying a sparse file
  of 48 GiB then exceeds an `--io-timeout` of 6 s. The default allows 117 ms for a round trip on 256 nodes, and 30 ms on
  1,000 (projected).
- **Cause:** `trim_chunks` (`src/metadata/files/chunks.cc`) sends a request to each shard that the size may reach, 32 at
  a time, all within the caller's deadline.
- **Fix:** None was tried. The requests could be batched by node, and the timeout could measure the time without
  progress.
- **Test:** `tests/cluster/scale/test_request_counts.py::test_truncate_of_a_large_file_costs_no_request_for_each_shard`,
  expected to fail. It counts the requests.
