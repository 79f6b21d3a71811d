# A descriptor of the read mount does not show its path

State: open

- **Found by:** the design of [the opens on the read mount](../read-mount-opens.md#the-differences).
- **Symptom:** `/proc/PID/fd` shows the file's id and version, and a reopen for writing through it gives `EROFS`. After an `execve`, and in a direct system call,
  `fstat` shows another `st_dev`, and `fchmod` gives `EROFS`. inotify reports no open or close.
  An independent tester (a model) added: through that link, `chmod` gives `EROFS` and `linkat` gives `EXDEV`. `fstatvfs` shows `ST_RDONLY`,
  and `fsetxattr` gives `EROFS` instead of `EOPNOTSUPP`.
- **Cause:** It is a descriptor of another mount.
- **Fix:** None yet. `MAYFLY_FAST_PATHS=never` avoids it.
- **Test:** `tests/cluster/preload/test_read_mount_opens.py::test_descriptor_link_names_the_path`. It is expected to fail.
- **Cost:** None.
