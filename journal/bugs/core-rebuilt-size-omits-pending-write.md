# A size that was rebuilt during a sole survival omitted an acknowledged write

State: fixed

- **Found by:** the simulator (seed 526920, also at commit 1ba619b).
- **Symptom:** An evicted node's write succeeded late. The size did not include it, and reads ended before it.
- **Cause:** The inode's primary rebuilt the size while its node briefly was a sole survivor. That node answered the
  query for the chunk's end from its read-only copy, which omits pending mutations. The primary stored the result,
  and the write then committed.
- **Fix:** Every request of a primary names its term, and is never answered from a read-only copy. That also covers
  the test whether a directory is empty.
- **Test:** `SoleSurvivorTest.RebuiltSizeCoversAWriteThatCommitsAfterTheSurvival` in `tests/unit/fs`.
- **Cost:** None.
