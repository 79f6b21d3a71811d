# Interleaved rows fail with `EIO` if they overwrite more than a quarter of the RAM tier

State: open

- **Found by:** a developer (a model), as the rest of [another bug](mount-interleaved-rows-fail.md).
- **Symptom:** `msync` fails, and the file is damaged. Several nodes must interleave changes of non-zero bytes within pages, and one
  must have mapped more such pages than a quarter of its RAM tier, or than its free space.
- **Cause:** the oldest copies are discarded, and a checksum does not tell which node has changed which byte.
- **Fix:** none.
- **Test:** `test_interleaved_rows_merge_beyond_the_copies` in `tests/cluster/page_cache/test_page_records.py`, an expected failure.
- **Cost:** none.
- **Failed attempts:** reasoned and rejected; see [the design](../merge-bases.md). Copies on the SSD are left to try.
