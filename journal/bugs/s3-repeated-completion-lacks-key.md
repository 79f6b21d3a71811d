# A completion that is repeated after its directory has moved gets 200, and the key does not exist

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 61 of 643 races gave 503, and all 61 repetitions gave 200 and then 404.
- **Cause:** It came with [the claims](s3-upload-is-published-twice.md): a repetition took a published claim
  for success, without looking at the key.
- **Fix:** A completion succeeds only if it has seen its object under the key. One whose directory has moved
  withdraws its claim, so that a repetition publishes.
- **Test:** `tests/cluster/s3/test_s3_races.py::test_completion_that_is_repeated_after_a_move_creates_its_key`,
  which failed without the fix.
- **Cost:** None.
- **Failed attempts:** None.
