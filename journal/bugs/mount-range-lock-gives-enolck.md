# A range lock can give `ENOLCK` or `EINVAL` on a node that only writes a file which other nodes extend

State: open

- **Found by:** a developer (a model), as the cost of [fewer calls at a close](../round-trips-of-mutations.md).
- **Symptom:** A 32-bit or non-dumpable process gets `ENOLCK` once. Without the preload library, a lock with `SEEK_END`
  and a negative start can give `EINVAL`.
- **Cause:** Such a node's kernel has an old size, from which it resolves `SEEK_END`. The daemon corrects the range from
  the caller's memory, if it can read that.
- **Fix:** None. Updating those kernels at each close is [quadratic](mount-extending-closes-are-quadratic.md).
- **Test:** `tests/cluster/scale/test_shared_log.py::test_hidden_lock_from_the_end_needs_no_repetition`, expected to
  fail.
