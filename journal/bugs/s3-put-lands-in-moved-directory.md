# An acknowledged PUT appears under another key

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `mv incoming done` during PUT `incoming/key`: the PUT gets 200 and `done/key` appears after the
  move, in 13 of 1,000 rounds.
- **Cause:** The path was checked before the last writes had ended, and not after the link.
- **Fix:** It is checked just before and again after the link, and a PUT whose directory has moved gets 503.
  Its file may still be in the moved directory, like that of an `open` that races with the move.
- **Test:** `tests/cluster/s3/test_s3_races.py::test_put_creates_no_file_in_moved_directory`, which failed
  without the fix.
- **Cost:** A second walk of the path, usually cached; not measured. A PUT that preceded the move by a moment
  also got 503, until [a further fix](s3-put-before-move-gets-error.md).
- **Failed attempts:** Reasoned and rejected: removing the file after the second check would delete an object
  if the link preceded the move.
