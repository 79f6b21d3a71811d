# Recovery deleted the committed checkpoint through a symlink

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After `mv latest step_1; ln -s step_1 latest` and a kill during that commit, `recover` deleted
  `step_1/part*` (3 of 3 runs).
- **Cause:** The repeated removal of `latest/part*` followed the symlink that a later stage had created.
- **Fix:** Removals, mode changes and syncs of a commit skip a path whose parent is not reached through real
  directories.
- **Test:** `RepeatedCommitTest.RemovalsDoNotFollowTheSymlinkThatReplacedTheirDirectory`; it fails without the fix.
- **Cost:** one `lstat` for each ancestor of a removed entry; not measured.
