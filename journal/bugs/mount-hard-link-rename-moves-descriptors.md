# A `rename` between hard links changes the paths of their descriptors

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `/proc/self/fd` showed the other name, or `(deleted)`. In a read-only directory the call gave `EACCES`.
- **Cause:** A regression from [the fix for two holders](mount-rename-lock-has-two-holders.md), which gave every such `rename`
  an alias. The kernel moves its entry after a successful RENAME.
- **Fix:** A file with several links gets no alias while it still has the old name.
- **Test:** `test_rename_between_hard_links_changes_nothing` in `tests/cluster/semantics/test_rename_races.py`; seen to fail without the fix.
- **Cost:** Such a file [could have two winners](mount-hard-link-rename-has-two-winners.md) if it returned to its old name at once.
