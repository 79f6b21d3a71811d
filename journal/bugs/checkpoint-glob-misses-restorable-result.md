# A resumed job finds a result that its glob should have removed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A resumed job runs `rm -f *.out; [ -f a.out ] || compute`, keeps the earlier `a.out`, and exits with 0. After
  `rm -f *.done`, a wait for a worker's `1.done` ends at once. Both were right before [results were restored](../restored-results.md).
- **Cause:** The listing omits the earlier result, so `rm` misses it, and the later lookup restores it. The rule for files that are
  restored after a listing covers only those that change their size.
- **Fix:** A listing first restores the names of its directory, without their data; see [the design](../restored-results.md#listings).
- **Test:** `tests/cluster/checkpoint/test_restored_results.py::test_result_that_a_glob_should_have_removed_is_not_found`.
- **Cost:** In a resumed job, the first listing of a directory makes two mutations for each earlier result in it.
