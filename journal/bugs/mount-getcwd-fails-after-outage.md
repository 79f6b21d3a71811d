# On Linux 6.1, `getcwd` gives `ENOENT` after an outage

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** During an outage of over `--io-timeout`, any process of the node gets `EIO` for the absolute path of a
  worker's working directory. After the recovery the worker's relative paths work, but `getcwd` fails until some process
  uses the absolute path again. 3 of 3 runs; not on Linux 7.3.
- **Cause:** By reading: `fuse_dentry_revalidate` takes every error but `EINTR` and `ENOMEM` for an invalid entry, and
  unhashes it.
- **Fix:** None was tried. The daemon could look those directories up after the recovery.
- **Test:** None: it needs a guest, in which an outage must outlast a timeout. That takes a minute.
