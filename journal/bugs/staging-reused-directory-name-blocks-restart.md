# Two unpublished directories with one name blocked every restart

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A job that created `results/tmp` twice, or replaced such a directory by a symlink, was killed. Each
  restart exited with 122: "Directory not empty".
- **Cause:** The recovery set both hidden directories aside under one path.
- **Fix:** Each further directory gets a suffix, and so does a file with the path of one.
- **Test:** `CommittedResultsTest.DirectoriesWithOneNameAreAllSetAside`.
- **Cost:** None.
