# Bring-up succeeded although the ranks had different store options

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In every run.
- **Cause:** Each rank registered an empty text for its options.
- **Fix:** It registers `--min-nodes` and the archive limits. The other options affect only their own node.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_discovery.py::test_ranks_with_different_shared_options_are_refused`;
  seen to fail without the fix.
- **Cost:** None known; not measured.
