# A lock that is taken and released by `rename` gets two holders

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** About 2 in 10,000 acquisitions by `rename("free", "held")` returned 0 without moving anything.
- **Cause:** The loser's lookups found the file under both names. The winner moved it back before the daemon looked the old
  name up again, so the [check](mount-rename-to-outdated-name-has-two-winners.md) took the names for hard links.
- **Fix:** The further lookup remains only for files with several links;
  [those raced until later](mount-hard-link-rename-has-two-winners.md).
- **Test:** `test_lock_that_is_taken_by_rename_has_one_holder` in `tests/cluster/semantics/test_rename_races.py`; seen to fail without
  the fix. `test_rename_between_hard_links_changes_nothing` guards the other case.
- **Cost:** None.
- **Failed attempts:** An alias for true hard links too [changed the paths of descriptors](mount-hard-link-rename-moves-descriptors.md).
