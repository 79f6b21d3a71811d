# A PUT that just preceded the move of its directory got 503, and its file stayed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `mv incoming done` during PUT `incoming/key`: the PUT got 503 although `done/key` existed. The client's
  retry then created the object a second time, as `incoming/key`.
- **Cause:** [The second check of the path](s3-put-lands-in-moved-directory.md) failed also if the move had waited for
  the link.
- **Fix:** The link reports whether the node has kept the path's delegations until the reply, with a valid lease and in
  one epoch. The PUT then precedes any move, and succeeds without the second check. So does the completion of a multipart
  upload. [After a stall](s3-failed-put-leaves-file-in-moved-directory.md) the check remains.
- **Test:** `ObjectWriterTest.PutThatPrecedesTheMoveOfItsDirectorySucceeds`, which failed without the fix, and
  `PutThatTheMoveOfItsDirectoryOvertakesFails`. No test forces the race of a completion.
- **Cost:** None.
