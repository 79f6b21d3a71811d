# Two stage-outs with different spellings of one directory lost a result

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With a symlink or `..` in one path, one file replaced the other, and the exit code was 0 (2 of 2
  runs).
- **Cause:** Paths were compared as text.
- **Fix:** The directories are compared after the copy, with symlinks resolved and bind mounts matched by device and
  inode. The checks for overlapping checkpoints and inputs use the same functions.
- **Test:** `tests/cluster/staging/test_staging_paths.py::test_two_files_for_one_path_with_two_spellings_are_both_saved`; it
  fails without the fix.
- **Cost:** none.
