# A program that rotated its checkpoints and logged got exit code 123

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The program wrote `model2` and its marker, logged a line, removed `model1` and exited with 99.
  `mayfly run` exited with 123, so `RequeueExit=99` did not requeue the job, and the restored log lacked the line.
- **Cause:** An attempt at [removed files beside later appends](checkpoint-removed-file-stays-beside-later-appends.md)
  held back all appends while a removed file stayed in the commit.
- **Fix:** That attempt is undone: a surplus old file does less harm.
- **Test:** `RemovalOfAnEarlierFileLeavesNothingUncommitted` in `tests/unit/staging/declared_marker_test.cc`.
- **Cost:** The earlier bug is open again.
