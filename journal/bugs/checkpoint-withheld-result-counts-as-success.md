# A resumed job succeeded although a restart had withheld a closed result

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The job exited with 0 and its report verified, while an [inherited](checkpoint-inherited-result-is-withheld.md)
  or [reopened](checkpoint-reopened-result-is-withheld.md) result was only in `.mayfly-partial`.
- **Cause:** The precopy of such a file looked like that of a file that was only synced, and both got a warning.
- **Fix:** A poll reports whether a close has followed all writes of the unreleased handles. The precopy of such a file,
  or of a dead writer's, is recorded as unconfirmed. The job ends with 123 and an unfinished report until a later attempt
  has written the result, or the user has moved or deleted the copy.
- **Test:** `tests/cluster/checkpoint/test_checkpoint_limits.py::test_resumed_job_publishes_a_closed_result_or_fails` and
  `tests/cluster/checkpoint/test_resumed_reports.py::test_restart_does_not_publish_open_results`; seen to fail without the fix.
- **Cost:** The job also fails for a log or temporary file that no later attempt writes, if the close of a duplicate
  descriptor had followed its last write. An empty file only gets the warning, because a shell closes a duplicate of
  each redirection. One more field in a writer's report.
- **Failed attempts:** An independent tester (a model) found two faults in the first version. A preempted job failed for
  a temporary file that its final stage-out had already saved as partial; such a file now only gets the warning, and
  [a kill of the daemons remains](checkpoint-temporary-result-fails-resumed-job.md). And the report line of an unchanged
  input counted as a later version (`test_unchanged_input_does_not_stand_for_a_withheld_result`); a version now counts
  only if its mtime is not older than the copy's, so an input with an mtime in the future still does.
