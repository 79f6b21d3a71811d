# The death of a writer with only a mapping went unseen if it had just started threads

State: fixed

- **Found by:** an earlier independent check (a model).
- **Symptom:** After `mmap`, `close`, stores, eight new threads and `SIGKILL`, the half file got its name without a
  warning.
- **Cause:** The writeback arrives after the process has been reaped, when /proc no longer has it.
- **Fix:** The daemon keeps a pidfd of each process that has closed the descriptor of a mapping, and reads the exit
  status from that. This needs Linux 6.15; see [older kernels](client-killed-mapper-on-old-kernels.md).
- **Test:** The case `mapping_with_threads` in `tests/cluster/staging/test_killed_writers.py`.
- **Cost:** One descriptor for each such process.
