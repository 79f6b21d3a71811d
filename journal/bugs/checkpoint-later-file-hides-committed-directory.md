# A restart sets committed results aside if their name later gets another file type

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After a commit, the program renamed `current` to `run1` and made `current` a symlink. The restart kept
  `current/volume` only in `.mayfly-partial`. A directory that replaced a committed file had the same effect.
- **Cause:** Between a file and a directory with one path, the recovery always chose the later one.
- **Fix:** The one that the last commit includes gets the path, unless the archive already has the other type there. The
  later one is set aside.
- **Test:** `CommittedEntriesKeepTheirTypesIfTheRestartFailsAtAnyCall` in `tests/unit/staging/committed_results_test.cc`.
  `CommittedResultThatADirectoryHasReplacedIsKept` expected this bug, and now requires the committed file under its
  name. `DirectoriesWithOneNameAreAllSetAside` now commits before its first directory, so that both are still set aside.
- **Cost:** The resumed job finds the earlier type in the archive, as it does after a kill just after the commit.
  If a new leader has adopted the commit's cut, `first_pass` is that of the commit before. An entry of that commit
  [then wins](checkpoint-adopted-cut-publishes-older-file-type.md), and the one that replaced it before the cut is set aside and named.
