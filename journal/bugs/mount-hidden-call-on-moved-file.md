# A hidden `mkdir`, `mknod`, `symlink` or `link` gives `ESTALE` for a name to which another node has just moved a file

State: open

- **Found by:** reasoning about [the fix](mount-hidden-renames-have-two-winners.md) (a model).
- **Symptom:** The call gives `ESTALE` instead of `EEXIST`, once, if a hidden call has looked up the file's old name.
  Reasoned only: equal renames can still both succeed for a file with several links, after 2,048 other hidden
  lookups between the two of one call, or on kernels that take no lock for a name that another thread has just invalidated.
  `O_PATH` and inotify still get a placeholder if another call keeps the directory locked for 100 ms, or if the filter of
  the kernel's names errs, which becomes likely once a node has looked up a million.
- **Cause:** The lookup holds the directory's lock, as that of a `rename` does, and `do_mkdirat` and its siblings do not repeat a
  failed lookup of their last component.
- **Fix:** None. A placeholder is right for these calls, but silently wrong for inotify.
- **Test:** `test_hidden_creation_of_the_new_name_of_a_file_gives_eexist` in `tests/cluster/semantics/test_rename_races.py` is an
  expected failure.
