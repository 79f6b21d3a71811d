# One result above `ulimit -f` killed daemons one after another

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In 2 of 2 stage-outs, two daemons died, and 3 of 20 unrelated files were lost.
- **Cause:** Only the disk threads blocked `SIGXFSZ`, and each failed copy was repeated on another node.
- **Fix:** The daemons and `mayfly run` block `SIGXFSZ`, `SIGXCPU` and `SIGPIPE` in all threads. COMMAND
  starts with none blocked.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_limits.py::test_result_above_the_file_size_limit_fails_alone`; seen
  to fail without the fix.
- **Cost:** None known; not measured.
