# The loser of equal renames with `RENAME_NOREPLACE` gets `EEXIST`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 81 and 116 of 3,000 losers, although the two names never existed together.
- **Cause:** A regression from [the aliases](mount-rename-to-outdated-name-has-two-winners.md). With that flag the kernel refuses any
  entry at the new name without a request.
- **Fix:** If `/proc` shows the flag, and the two lookups are for the call's old and new name, the second one is answered with
  `ENOENT`. The store then decides. [Equal last components and hidden calls](mount-hidden-renames-have-two-winners.md) remain.
- **Test:** `test_losers_of_an_exclusive_rename_get_enoent` in `tests/cluster/semantics/test_rename_races.py`; seen to fail without the fix.
- **Cost:** None.
