# An idle resumed job read the archive without end, beyond `--archive-bandwidth`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 345 MiB/s with a limit of 16 MiB/s, after an earlier attempt had changed an input without changing its
  size.
- **Cause:** [The comparison with the input](checkpoint-staged-input-reverts-result.md) read both files in one call
  without a byte count, in every pass.
- **Fix:** It reads throttled pieces, and the node remembers the checksums. The tester's script then measured 2 MiB/s.
- **Test:** `tests/cluster/checkpoint/test_resumed_results.py::test_passes_do_not_read_a_result_again`; seen to fail without the
  fix.
- **Cost:** Up to 50 bytes of memory for each 512 KiB of `--memory`.
