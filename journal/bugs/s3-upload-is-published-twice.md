# One upload is published twice, and the second time replaces a newer PUT

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The same completion reaches two nodes, as after a retry. The client takes the first 200 and
  PUTs new contents, which the second completion replaces: 5 of 5 rounds.
- **Cause:** A completion looked for an earlier one only before its copy.
- **Fix:** Claims in the upload's directory (`src/frontend/s3/upload_claims.h`). A completion passes an earlier claim
  only after it has renamed that claim's candidate away, so it needs no opinion on whether the other node is
  alive. A completion that loses its candidate assembles another, up to four times, and then gets 503.
- **Test:** `tests/cluster/s3/test_s3_races.py::test_concurrent_completions_publish_once`, which failed without
  the fix. `test_concurrent_completions_all_succeed` and
  `test_completion_obeys_conditions_and_can_be_repeated_after_they_fail` guard what worked before.
- **Cost:** Not measured. The candidate of a node that dies before its claim takes space until the upload is
  completed or aborted.
- **Failed attempts:** All by reasoning. One fixed name for the candidate is free again after the rename, so a
  second completion could use it. One exclusive decision record cannot be taken back after a failed
  precondition without looking like a publication, and is free again while the upload is being removed. Hence
  numbered claims, and an upload that is marked as closed before anything in it is unlinked.
