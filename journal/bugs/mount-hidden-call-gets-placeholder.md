# Under Yama, `O_PATH` and inotify can get a placeholder after a failed call on the file's old name

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A thread's `readlink` or `mkdir` of a name fails, and another node renames that file. If the thread's next
  lookup is for the new name, `lchmod` and `fstat` of an `O_PATH` descriptor give `ESTALE`, and an inotify watch gets no
  event. 18 other calls were right. A path with a directory before the name does not trigger it.
- **Cause:** A regression from [the aliases](mount-rename-to-outdated-name-has-two-winners.md). If `/proc` hides the call, the
  two lookups cannot be told from those of one `rename`. These calls send no request that the kernel would repeat.
- **Fix:** None. The aliases stay, since the old bugs were worse: several winners for 15% of the tasks in plain use, and
  `ESTALE` from `mkdir` after the same sequence.
- **Test:** `test_hidden_path_open_follows_a_failed_call_on_the_old_name` in `tests/cluster/semantics/test_rename_races.py`.
- **Cost:** None.
- **Failed attempts:** Only reasoned about: a record that expires would make the `rename` depend on a scheduling delay.
