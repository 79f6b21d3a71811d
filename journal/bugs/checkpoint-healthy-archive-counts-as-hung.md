# A commit of many directories counts as a hung archive

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With a directory for each of 16,384 ranks, 1 ms for each call of the archive and `--archive-timeout 30s`, a successful
  job printed "the archive does not respond", committed nothing and exited with 123.
- **Cause:** The commit created the directories one at a time, and reported no progress for them. Neither did the last cut, the walk
  that removes hidden entries, or the creation and removal of the previous commit, which are single blocking functions.
- **Fix:** The writer counts every call of the archive that returns, also within a function, and the last round counts its steps.
  The directories of one level are created, and walked, in parallel.
- **Test:** `tests/cluster/checkpoint/test_slow_commits.py`.
- **Cost:** An atomic increment for each call. The previous commit is still removed one entry at a time.
- **Failed attempts:** Counting alone was right but slow: the serial walk makes about ten calls for each directory, and the
  tester's case took over four minutes on a busy machine.
