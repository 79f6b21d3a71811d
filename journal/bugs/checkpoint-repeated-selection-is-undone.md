# Repeating an interrupted `recover --commit previous` selected the rejected commit

State: fixed

- **Found by:** an independent tester (a model), in 32 of 66 kills.
- **Symptom:** The repetition exited with 0, and the job resumed from the commit that the user had rejected.
- **Cause:** A selection makes the reverted commit the previous one. It is committed early in the command, before the checksums
  are compared and the results are published, and nothing recorded that the command had not ended.
- **Fix:** The file `.mayfly-checkpoint/selection` names the new commit before it is made. Its removal is the last call of a
  successful command. While it names the last commit, the same selection is skipped.
- **Rejected:** never reverting a commit that is itself a selection. That needs no file, but the manual promises the undo.
- **Test:** `RepetitionOfAKilledSelectionDoesNotUndoIt` in `tests/unit/staging/unclean_commit_test.cc` kills at every call.
- **Cost:** One small file for each selection. A kill between its removal and the exit counts as a finished command.
