# A resumed job replaced a result by the unchanged input

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** One directory of the store was staged in from `input` and out to `results`. The first attempt changed a
  file and committed. The second imported the original again and published it over the result, with exit code 0 (3 of 3
  runs).
- **Cause:** Results are not restored, and only a file that the job had created without truncating counted as a
  continuation.
- **Fix:** `must_keep_result` compares the archive's file with the input. If they differ and the store has the unchanged
  input, the file fails (exit code 123) and the result stays; the drain makes no precopy of it. If the job has changed
  it again, or the input is newer than the result, the earlier result is kept in the replaced directory. Timestamps thus
  choose which version has the name, but none is destroyed.
- **Test:** `test_unchanged_input_does_not_replace_a_result` and
  `test_input_that_two_attempts_change_keeps_both_versions` in `tests/cluster/checkpoint/test_resumed_results.py`; seen to fail
  without the fix.
- **Cost:** Such a job ends with 123. In resumed jobs whose stage-in and stage-out overlap in the store, up to six more
  `stat` calls for each file.
- **Rejected:** Reasoned, not built: importing the results over the input needs room for all of them, and hides a
  corrected input. Skipping the file with exit code 0 hides that the job may have read the outdated input. Failing
  whatever the mtimes would refuse a corrected configuration file.
- **Failed attempt:** The first fix compared the two mtimes. Another independent tester replaced an input by a file with
  an older mtime, and every later run exited with 123; now the input's ctime counts. That fix also missed symlinks, and
  a command that names one file. [Two cases remained](checkpoint-input-and-result-are-confused.md).
- **Second failed attempt:** A third tester's destination was a `cp -r` of the input, and the job exited with 123 although
  the bytes were equal. Files of one size and different mtimes are now compared by checksum, up to 256 MiB each.
