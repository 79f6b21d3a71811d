# In a full store an append of at most 1020 KiB can be split around another node's append, without an error

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** 2 of about 5,300 records of 900,000 bytes, from three nodes that repeat the rest after a short count, as stdio
  does, while files are deleted. None of about 2,300 on 0.1.0, so it is probably a regression of
  [the exact count](core-short-append-stores-beyond-count.md). 0.1.0 kept the prefix too, but gave `ENOSPC`.
- **Cause:** `append_bytes` (`src/fuse/file_operations.cc`) returns the prefix before a refused chunk as a short count. If space
  is freed and another node appends before the rest follows, no call fails.
- **Fix:** none; it was not tried. The first attempt would be to admit the space of both chunks before the first piece is stored,
  which needs a new message. A smaller one: after such a count, fail the descriptor's next append with `ENOSPC`, so that the
  program learns of the partial record.
- **Test:** `test_atomic_append_in_a_full_store_returns_no_short_count` in `tests/cluster/test_short_writes.py`, an expected
  failure. It shows the short count, without the race that follows.
- **Cost:** none.
