# A resumed job gets the torn version of a result that was closed at the commit

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A job closes its HDF5 volume, declares a checkpoint, opens the volume again and is cancelled. Each resumed job gets
  the torn file, which HDF5 refuses. Likewise, Open MPI's lock file, created after the commit, fails every later attempt with 123.
- **Cause:** The pass that follows COMMAND also copies open files, and a recovery withheld every such copy.
- **Fix:** The manifest has the last pass of its commit. A copy is withheld only if its path or its inode has had open or unconfirmed precopies
  since that pass; see [the design](../partial-results.md#which-open-files-a-commit-needs).
- **Test:** `tests/cluster/checkpoint/test_unclosed_results.py::test_file_that_is_opened_after_the_commit_is_not_withheld`; seen to fail without the fix.
- **Cost:** Three fields in the archive's formats. Earlier releases' precopies lack them, and are withheld as before.
- **Failed attempts:** The first fix followed only the path. An independent tester (a model) renamed an open file after the commit, and neither
  name was withheld; lines now have the inode (`test_open_result_that_is_renamed_after_the_commit_is_withheld`). A file that is [opened before the commit's passes](checkpoint-result-opened-after-cut-is-withheld.md) is still withheld.
