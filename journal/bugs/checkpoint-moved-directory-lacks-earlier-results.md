# A resumed job renames or removes a directory without its earlier results

State: fixed

- **Found by:** a developer (a model), from the design.
- **Symptom:** After `mv a b`, `b` lacks the results that the job had not asked for. `rmdir a` succeeds although `a` has results.
  After `mv f old; mv old f`, the next attempt does not find `f`.
- **Cause:** Only lookups restored results, and a recorded removal was final.
- **Fix:** A rename first restores the names below its source, and `rmdir` or a replacement those in the directory. A rename that
  gives a result its name again erases the record.
- **Test:** `tests/cluster/checkpoint/test_restored_results.py`, `test_directory_is_renamed_and_removed_with_its_earlier_results` and
  `test_result_that_has_its_name_again_is_restored`.
- **Cost:** The results of a renamed directory are copied to their new paths.
