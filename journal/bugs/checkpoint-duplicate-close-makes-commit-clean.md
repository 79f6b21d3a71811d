# A commit is clean although a file is still open after the close of a duplicate

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A shell runs `(first; second) > part` or `exec 3>part; echo line >&3`. A commit between two of the
  writes has half of the file and is clean, so the restart exits with 0 instead of 122, even if the shell was killed
  with the file open. The commit is a true instant. a7073a0 commits the same bytes.
- **Cause:** `Scanner::add_entry` tests `has_unsynced_writes`, which the writer's close of any descriptor clears.
  `has_unclosed_writes` is no substitute: it also stays set after an `fsync`, which must make a file clean.
- **Fix:** There were four ways to the wrong answer.
  1. The writer lives. `OpenHandles` knows which handles have written since the last `fsync`, and `ConfirmLock` lists
     their files. A close that is not known to be the last may be followed by its release, so the node waits for that
     until 1 s after the close, or until the next write. A timeout makes the commit unclean, never clean.
  2. The file is the marker. Its close waited for the round, and the round now waits for the release, which follows
     the close. So an unconfirmed close returns while the directory stays locked, as that of an empty marker did.
  3. The shell is killed. After `>>` it has written nothing itself, so its death counted as one after a sync. For a
     checkpoint's file, the handle's state now decides.
  4. The node dies. A handle that outlasted a close by 200 ms was announced as `OpenState::kOpen`, like one after an
     `fsync`. `kOpenUnsynced` tells them apart, in the same messages.
- **Rejected:** Not counting an unconfirmed close as a sync. The inode would be exact, but the lock delays the release
  that completes it, so each program with over 256 descriptors would get unclean commits.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_contract.py`, from
  `test_file_that_is_open_after_the_close_of_a_duplicate_is_unclosed` on; `UncleanCommitTest` and `UnclosedFileTest`
  in `tests/unit/staging/unclean_commit_test.cc`. Planted bug `cut_trusts_close_of_duplicate`.
- **Cost:** No message for files outside a checkpoint. A file that an idle child has inherited looks like
  `(first; second) > part`, so it is unclosed until an `fsync`. A cut within 1 s of such a close waits for the rest of it.
