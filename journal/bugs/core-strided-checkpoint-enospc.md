# A shared checkpoint with power-of-two slots got `ENOSPC` at 26% full

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 8 nodes, and 4 MiB at the start of each 64 MiB of one file.
- **Cause:** The walk over the shards had a constant stride, so chunks at a multiple of the node count had one
  primary.
- **Fix:** Each round over the primaries, and each over the shards, begins at a hashed position.
- **Test:** `LayoutTest.ChunksAtAnyPowerOfTwoStrideSpreadOverAllPrimaries` in `tests/unit/placement`. It failed
  without the fix.
- **Cost:** Only aligned runs of chunks are certain to have different primaries.
