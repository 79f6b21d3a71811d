# A resumed job that numbers a file from a listing replaces an earlier result

State: fixed

- **Found by:** a developer (a model), from the design.
- **Symptom:** Each attempt writes `part-$(ls | wc -l)`. The second replaces `part-0`, and exits with 0.
- **Cause:** A listing restores nothing, and the truncating open equals that of a job that repeats an output.
- **Fix:** A listing first restores the names of its directory, without their data; see [the design](../restored-results.md#listings).
- **Test:** `tests/cluster/checkpoint/test_restored_results.py::test_name_that_is_chosen_from_a_listing_replaces_no_result`.
- **Cost:** In a resumed job, the first listing of a directory makes two mutations for each earlier result in it.
