# A descriptor of the read mount shows its mount to calls that bypass the library

State: open

- **Found by:** the design of [the opens on the read mount](../read-mount-opens.md#the-differences), and an independent tester (a model).
- **Symptom:** Another process sees the file's id and version in `/proc/PID/fd`. In a direct system call, `fstat` shows another `st_dev`, and `fchmod`
  gives `EROFS`. inotify reports no open or close. After a rename, an unlink or the close of the `openat` directory, the opener's own link is a path by id.
  At first the same held after an `execve`, and for `readlink`, `open`, `chmod` and `linkat`
  of `/proc/self/fd/N`, `fstatvfs` and `fsetxattr`.
- **Cause:** It is a descriptor of another mount.
- **Fix:** For all calls that the library sees, it [moves the descriptor](../read-mount-opens.md#moves) first. `MAYFLY_FAST_PATHS=never` avoids the rest.
- **Test:** `test_call_has_the_result_of_the_main_mount` in `tests/cluster/preload/test_descriptor_moves.py`, and for the rest
  `test_other_process_sees_the_path` and `test_link_follows_a_rename`, which are expected to fail.
- **Cost:** An open on the main mount at the first such call.
