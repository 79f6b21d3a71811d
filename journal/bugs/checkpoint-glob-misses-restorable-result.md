# A resumed job finds a result that its glob should have removed

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A resumed job runs `rm -f *.out; [ -f a.out ] || compute`, keeps the earlier `a.out`, and exits with 0. After
  `rm -f *.done`, a wait for a worker's `1.done` ends at once. Both were right before [results were restored](../restored-results.md).
- **Cause:** The listing omits the earlier result, so `rm` misses it, and the later lookup restores it. The rule for files that are
  restored after a listing covers only those that change their size.
- **Fix:** None. The calls equal those of a job that lists its directory and then skips its finished outputs. To restore nothing
  after a listing would [lose rows](checkpoint-recreated-result-lacks-earlier-bytes.md) again. Only
  [a listing that restores](checkpoint-listing-omits-earlier-results.md) is exact. Remove the files by name, or remove their directory.
- **Test:** `tests/cluster/checkpoint/test_restored_results.py::test_result_that_a_glob_should_have_removed_is_not_found`,
  expected to fail.
- **Cost:** None.
