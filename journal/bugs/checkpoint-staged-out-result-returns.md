# A result that was staged out by a command and then removed returns after a restart

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The job runs `mayfly stage-out`, removes the files and commits. The resumed job finds them again, and `>>` or
  a glob repeats their rows, with exit code 0.
- **Cause:** Publications enter the result list, from which the index is built. They have no precopy that a commit could
  retire, and only the removals of earlier attempts' results were recorded.
- **Fix:** After the passes of a commit, the leader looks up each publication in the store, and adds a removal record for a
  missing one. The record has the round of the previous check, so a removal that has waited for that check does not count for
  its commit.
- **Test:**
  `tests/cluster/checkpoint/test_result_layouts.py::test_staged_out_result_that_was_removed_before_the_commit_does_not_return`;
  seen to fail without the fix.
- **Cost:** Each commit reads the publication journals, and looks up each published path.
- **Failed attempts:** Reasoned and rejected: never restoring a file that only a command has published. A commit needs one
  that is removed after it.
