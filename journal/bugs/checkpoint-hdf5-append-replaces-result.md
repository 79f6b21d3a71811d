# A resumed job that opens a result with h5py's mode `a` replaces the earlier datasets

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The job exits with 0 and its report verifies, with a warning. The file has only the last attempt's datasets.
- **Cause:** Results are not restored, so h5py creates the file with `O_RDWR | O_EXCL`. Every exclusive create counted as a
  replacement, because `cp` and `mkstemp` use one.
- **Fix:** `cp` opens write-only, and `mkstemp` has the mode 0600. Any other exclusive create for reading and writing now
  counts as an append: the file is partial if an earlier attempt has written its path. Telling temporary files by their
  rename would be exact, but a rename does not change the inode.
- **Test:** `tests/cluster/checkpoint/test_unclosed_results.py::test_hdf5_file_is_continued_unless_it_is_created_exclusively`.
  Since [results are restored](../restored-results.md), mode `a` continues the file, mode `x` gets `EEXIST`, and the rule remains for other programs.
- **Cost:** A resumed job that replaces a result through a temporary file with those flags and a wider mode (h5py's mode `x`)
  needs `--allow-unclosed`. Under `umask 077` only the warning remains.
