# A resumed job gets `ENOENT` for a new entry in a directory of earlier results

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `echo > a/new` and `mkdir a/new` fail if that is the first use of `a`. So does `rename("c", "old/c")` without the preload library.
- **Cause:** Every lookup of a creating call counted as that of the new name, which restores nothing.
- **Fix:** The daemon compares the name with the call's last component. If the name occurs twice in the call, it compares whole paths.
- **Test:** `tests/cluster/checkpoint/test_restored_results.py::test_creating_calls_restore_their_ancestors_and_sources`.
- **Cost:** None for other names than those of earlier results.
