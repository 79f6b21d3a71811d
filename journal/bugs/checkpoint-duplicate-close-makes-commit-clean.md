# A commit is clean although a file is still open after the close of a duplicate

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A shell runs `(first; second) > part` or `exec 3>part; echo line >&3`. A commit between two of the
  writes has half of the file and is clean, so the restart exits with 0 instead of 122, even if the shell was killed
  with the file open. The commit is a true instant. a7073a0 commits the same bytes.
- **Cause:** `Scanner::add_entry` tests `has_unsynced_writes`, which the writer's close of any descriptor clears.
- **Fix:** None yet. `has_unclosed_writes` stays set in this case, but also after an `fsync`, which must make a file
  clean. So the inode has to tell an `fsync` from the close of a duplicate, and a cut has to wait for the release that
  follows an unconfirmed last close.
- **Test:**
  `tests/cluster/checkpoint/test_checkpoint_contract.py::test_file_that_is_open_after_the_close_of_a_duplicate_is_unclosed`,
  expected to fail.
- **Cost:** None.
