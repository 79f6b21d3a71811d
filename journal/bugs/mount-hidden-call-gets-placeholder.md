# Under Yama, `O_PATH` and inotify can get a placeholder after a failed call on the file's old name

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A thread's `readlink` or `mkdir` of a name failed, and another node renamed that file. If the thread's next
  lookup was for the new name, `lchmod` and `fstat` of an `O_PATH` descriptor gave `ESTALE`, and an inotify watch got no event.
- **Cause:** If `/proc` hides the call, the two lookups cannot be told from those of one `rename`, so the second got
  [a placeholder](mount-rename-to-outdated-name-has-two-winners.md). These calls send no request that the kernel would repeat.
- **Fix:** The preload library names the daemon with `PR_SET_PTRACER`, so Yama's scope 1 no longer hides its calls. Other
  hidden lookups [wait for the directory's lock](mount-hidden-renames-have-two-winners.md), or fail so that the kernel repeats them.
- **Test:** `test_hidden_path_open_follows_a_failed_call_on_the_old_name` in `tests/cluster/semantics/test_rename_races.py`;
  `tests/cluster/preload/test_yama.py`.
- **Cost:** Under Yama, one connection to the daemon for each `execve`. A tracer that was named before an `execve` is replaced,
  since Linux cannot report it. See also [what remains](mount-hidden-call-on-moved-file.md).
- **Failed attempts:** Only reasoned about: a record that expires would make the `rename` depend on a scheduling delay.
