# A relative input symlink that left the staged tree dangled

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** HDF5 read the missing source of a virtual dataset as zeros, and the job exited with 0.
- **Cause:** Stage-in copied the target's text, which resolves from another directory in the store.
- **Fix:** Such a link becomes an absolute path into the archive, from which a stage-out recovers the original text. See
  [input-symlinks.md](../input-symlinks.md).
- **Test:** `tests/cluster/staging/test_input_symlinks.py`, in both staging modes.
- **Cost:** One `lstat` for such a link, and one for each component of a target that has an inner `..` or meets a filter.
  `readlink` gives another text in the store.
