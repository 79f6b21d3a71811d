# A restart lacks an empty result directory that was renamed after the commit

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The commit included the directory, and the restart published it only under its new name, or not at all.
- **Cause:** The sweep removed each unused hidden directory. Only the precopies in it kept one for a commit.
- **Fix:** That of a directory which has moved stays until the next commit. A removed one does not, since it may be a lock.
- **Test:** `MovedEmptyDirectoryKeepsItsNameUntilTheNextCommit` in `tests/unit/staging/committed_results_test.cc`; it fails
  without the fix.
- **Cost:** A kill between that next commit and the following sweep leaves an empty directory under the old name.
