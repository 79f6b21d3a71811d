# A worker's crash in a resumed job committed half a file over the only checkpoint

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** COMMAND exited with 137, and the inferred marker was dropped (3 of 3 runs).
- **Cause:** Any `exit` disproved a marker that was seen once, and the manifest did not say how often it was seen.
- **Fix:** The manifest records that. A file that is overwritten in place disproves no marker.
- **Test:**
  `tests/cluster/checkpoint/test_final_generation.py::test_resumed_job_knows_that_its_marker_has_ended_two_generations` and
  `test_failure_after_an_overwrite_in_place_keeps_the_generation`; seen to fail without the fix.
- **Cost:** See [checkpoint-inferred-generations.md](checkpoint-inferred-generations.md).
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
