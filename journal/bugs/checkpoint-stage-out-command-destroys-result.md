# `mayfly stage-out` in a resumed job destroyed an appended result

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The second attempt appended to a result and ran `mayfly stage-out` to the job's `ARCHIVE_DIR`. The first
  attempt's lines were gone, with exit code 0 (3 of 3 runs).
- **Cause:** Only the transfers of `mayfly run` had a replaced directory.
- **Fix:** The command reads the job's plan from the daemons, and inherits the protection if the archive directories
  overlap.
- **Test:** `test_stage_out_command_keeps_an_appended_result` in `tests/cluster/checkpoint/test_resumed_results.py`; seen to fail
  without the fix.
- **Cost:** The reply has the whole plan instead of its import directories.
