# `O_TRUNC` of a huge file gives `EIO` in a loaded store

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** Without a fault, 96 nodes saturate their links, so that a round trip takes 100 ms. Emptying a sparse file
  of 48 GiB then exceeds an `--io-timeout` of 6 s. The default allows 117 ms for a round trip on 256 nodes, and 30 ms on
  1,000 (projected).
- **Cause:** `trim_chunks` (`src/metadata/files/chunks.cc`) sends a request to each shard that the size may reach, at first 32 at
  a time, all within the caller's deadline.
- **Partial fix:** The calls now take eight rounds, if the node's metadata cache has 4 KiB for each call in flight
  ([the numbers](../namespace-round-trips.md)). The finder's case succeeded after 2.5 s. Each shard still gets a request, so a
  store of 1,000 nodes with `--memory 512M` needs about 120 rounds.
- **Test:** `FanOutTest.TruncateOfAFileInAllShardsTakesFewRoundsEachTime` counts the rounds. `tests/cluster/scale/test_request_counts.py::test_truncate_of_a_large_file_costs_no_request_for_each_shard`
  is expected to fail. It counts the requests.
