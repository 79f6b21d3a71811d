# Disjoint rows of a `numpy.memmap` failed with `EIO`, without a fault

State: fixed

- **Found by:** an independent tester (a model), who transposed projections into sinograms on four nodes. It is probably also the
  earlier, untraced `EIO` of one `msync` with two writers and two mappers.
- **Symptom:** with rows of 1 KiB, `flush` gave `EIO`, and rows were lost.
- **Cause:** a merge needs the page as the kernel received it. The daemon kept copies in 1/256 of `--memory`, and could otherwise
  reconstruct a page only if the nodes had changed opposite sides of it.
- **Fix:** the reconstruction also tries zeros for all bytes that differ, which covers a new array of any size. A file that other nodes
  write keeps its copies in client memory, and a node's first `O_RDWR` open tells the earlier mappers so. See [the design](../merge-bases.md).
- **Test:** `test_interleaved_rows_of_two_nodes_merge` and `test_rows_merge_into_pages_that_were_read_before_the_second_open` in
  `tests/cluster/page_cache/test_page_records.py`; `tests/unit/fuse/shared_bases_test.cc`.
- **Cost:** up to a quarter of the RAM tier while such a file is mapped and the store has space. From Linux 6.16, that open costs a
  round of calls, as it already did on older kernels.
- **Failed attempts:** none built.
- **What remains:** [overwriting more than the copies hold](mount-large-interleaved-overwrite-fails.md).
