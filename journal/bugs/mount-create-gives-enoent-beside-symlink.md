# `open` with `O_CREAT` gives `ENOENT` while a symlink or FIFO comes and goes at its name

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 167 of 4,949 opens failed while other nodes created and removed a symlink there in a loop. Nothing is lost.
- **Cause:** The kernel's lookup finds no entry, and its CREATE then meets the symlink. The reply to a CREATE must be a
  regular file, so the daemon answers `ESTALE`. Linux repeats the call only once, and the second `ESTALE` becomes `ENOENT`.
- **Fix:** The second attempt gives `EAGAIN`, which is true, where `ENOENT` said that the directory was gone. To succeed, the repeated
  lookup would have to reserve the absent name on all nodes until its CREATE, which may never come.
- **Test:** `RepeatedCallsTest.CreateThatMeetsASymlinkGivesEagain`, and `test_create_gives_no_enoent_while_a_symlink_comes_and_goes` in
  `tests/cluster/semantics/test_rename_races.py`.
- **Cost:** None.
