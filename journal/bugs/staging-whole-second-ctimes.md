# A rewrite within a second counted as unchanged on archives with whole seconds

State: fixed

- **Found by:** a reviewer (a model), by reading. Lustre was not run; a preload library emulates its times.
- **Symptom:** A stage-in stored half of each version of a file. A repeated stage-out skipped a damaged copy, and a recovery
  published one.
- **Cause:** Equal sizes, mtimes and ctimes were taken as proof.
- **Fix:** See [whole-second-ctimes.md](../whole-second-ctimes.md).
- **Test:** `tests/cluster/staging/test_emulated_archives.py`, `tests/unit/staging/change_time_test.cc`.
- **Cost:** None with fractional ctimes. Otherwise up to 1 s for the newest input, and a read of each copy that is compared.
