# Two stage-outs with one archive directory each restore the results of both

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** After a restart, `cat slices/*` also reads the masks, with exit code 0.
- **Cause:** A line of the result list had only its archive directory.
- **Fix:** It also has its store path. A stage-out skips the lines of another one of the job. Lines of earlier releases, and
  those that only `mayfly stage-out` has published, still count for both.
- **Test:** `tests/cluster/checkpoint/test_result_layouts.py::test_stage_outs_with_one_archive_restore_their_own_results`;
  seen to fail without the fix.
- **Cost:** One field.
- **Failed attempts:** None.
