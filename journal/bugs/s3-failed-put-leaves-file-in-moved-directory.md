# A stalled PUT that fails because its directory has moved can leave its file there

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** `mv incoming done` during PUT `incoming/key`: the PUT got 503, and `done/key` appeared after the move
  had returned.
- **Cause:** The link names its directory by id, and nothing held the path between its check and the link.
- **Fix:** Only in part.
  The node keeps the delegations of the path's entries while its link is in flight, so a move waits for the
  link or cancels it. It gives them back after 5 s, because the two can wait for each other, and links without them
  if it cannot get them. The PUT is then still [not acknowledged](s3-put-lands-in-moved-directory.md) and [replaces
  no newer file](s3-put-replaces-file-in-moved-directory.md), but may take effect like any 503. The completion of a
  multipart upload keeps the delegations in the same way. If they last, and no view changes meanwhile, the request
  [succeeds](s3-put-before-move-gets-error.md).
- **Test:** `UnnamedFilesTest.MoveOfTheDirectoryWaitsForTheLinkOrCancelsIt` and
  `MoveOfTheDirectoryWaitsForAConditionalRename`.
  `tests/cluster/s3/test_s3_races.py::test_put_creates_no_file_in_moved_directory[any]` stays an expected failure,
  since a stall of 5 s fails it. `PutThatTheMoveOfItsDirectoryOvertakesLeavesNoFile` in
  `tests/unit/s3/object_writer_test.cc` forces that stall, and is expected to fail.
- **Cost:** A move or a `chmod` of a directory waits for the links in flight below it.
- **Failed attempts:** Reasoned and rejected: keeping the delegations until the request's cancellation is confirmed.
  An unavailable shard would then block the recalls of healthy ones, and a completion's rename is a durable intent,
  which cannot be cancelled.
