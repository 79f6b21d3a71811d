# `RENAME_NOREPLACE` gives `ENOENT` if a directory of the path has the new name

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After `mkdir("old")` had failed and another node had renamed that directory to `new`, the exclusive rename of
  `new/old` to `new/new` gave `ENOENT`, in every run.
- **Cause:** A regression from [the fix for `EEXIST`](mount-exclusive-rename-loser-gets-eexist.md), which took the directory's
  lookup for that of the new name.
- **Fix:** If a directory of either path has the new name, the lookup gets an alias instead of `ENOENT`.
- **Test:** `test_exclusive_rename_below_a_directory_with_the_new_name` in `tests/cluster/semantics/test_rename_races.py`; seen to fail
  without the fix.
- **Cost:** The loser of such a `rename` can get `EEXIST`.
