# A mount hangs if writebacks hold all request buffers and `/tmp` can hold no more

State: fixed

- **Found by:** the tests on old kernels.
- **Symptom:** in 3 of 7 runs of two tests on Linux 5.10, whose `/tmp` lacked `O_TMPFILE`.
- **Cause:** the writebacks waited for a request of the daemon's own, which it could not read without an
  overflow buffer.
- **Fix:** that buffer falls back to shared memory.
- **Test:** `tests/cluster/page_cache/test_old_kernels.py`, with `write_same_page-remote`; seen to hang without the fix.
- **Cost:** such buffers lie outside `--memory`.
