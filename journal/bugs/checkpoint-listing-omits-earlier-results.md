# A resumed job that numbers a file from a listing replaces an earlier result

State: open

- **Found by:** a developer (a model), from the design.
- **Symptom:** Each attempt writes `part-$(ls | wc -l)`. The second replaces `part-0`, and exits with 0.
- **Cause:** A listing restores nothing, and the truncating open equals that of a job that repeats an output.
- **Fix:** None. The manual tells programs to list the archive's directory, and one that adds both listings would count each
  result twice; see [the design](../restored-results.md).
- **Test:** `tests/cluster/checkpoint/test_restored_results.py::test_name_that_is_chosen_from_a_listing_replaces_no_result`,
  expected to fail.
