# A hidden `mkdir`, `mknod`, `symlink` or `link` gives `ESTALE` for a name to which another node has just moved a file

State: open

- **Found by:** reasoning about [the fix](mount-hidden-renames-have-two-winners.md) (a model).
- **Symptom:** The call gives `ESTALE` instead of `EEXIST`, once, if a hidden call has looked up the file's old name.
  Reasoned only: equal hidden renames can still both succeed on kernels whose `fuse_reverse_inval_entry` returns before it
  locks the directory if `try_lookup_noperm` finds no entry. The daemon's barrier then passes at once if the caller has not yet
  woken to add the entry of its first lookup, or another thread has just dropped that. No other notification takes the lock.
  [The cases of other kernels are fixed](mount-hard-link-rename-has-two-winners.md).
  `O_PATH` and inotify still get a placeholder if another call keeps the directory locked for 100 ms, or if the filter of
  the kernel's names errs, which becomes likely once a node has looked up a million.
  With `RENAME_NOREPLACE`, a loser can get `EEXIST` if its call is hidden or the file keeps its name in another directory.
  Linux 7.3 locks a directory only to invalidate a cached name.
- **Cause:** The lookup holds the directory's lock, as that of a `rename` does, and `do_mkdirat` and its siblings do not repeat a
  failed lookup of their last component.
- **Fix:** None. A placeholder is right for these calls, but silently wrong for inotify, and `ENOENT` for `stat`.
  Their lookups are equal messages. They differ in holding the lock exclusively or shared, which only a timeout could tell.
- **Test:** `test_hidden_creation_of_the_new_name_of_a_file_gives_eexist` in `tests/cluster/semantics/test_rename_races.py` is an
  expected failure.
