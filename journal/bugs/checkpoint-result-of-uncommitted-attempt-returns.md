# A result of an attempt without a commit returns two attempts later

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The second attempt starts afresh, writes that result again, merges and removes it, and commits. The third gets
  it back and merges it twice, with exit code 0.
- **Cause:** The result list keeps the first attempt's lines for the report. The second attempt has no index, so it records
  no removal, and the third indexes the whole list.
- **Fix:** An attempt that restores nothing gives every listed result a removal record. Publishing the same version again
  erases it.
- **Test:** `tests/cluster/checkpoint/test_result_layouts.py::test_result_of_an_attempt_without_a_commit_does_not_return`;
  seen to fail without the fix.
- **Cost:** Such an attempt creates one empty file for each earlier result.
- **Failed attempts:** None.
