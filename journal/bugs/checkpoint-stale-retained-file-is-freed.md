# A full archive deleted a restored file that the committed marker needed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A restart got back a file that the first attempt had removed after its marker, and committed a marker
  that listed it. The next generation did not fit, and the drain deleted the file from the commit (2 of 2 runs).
- **Cause:** `CheckpointCutter` kept the file among the [retained ones](checkpoint-retained-generation-fills-archive.md)
  while its version was unchanged.
- **Fix:** A cut that has the file as a live one ends that.
- **Test:** `RemovedFileThatALaterMarkerHasAgainIsNotFreed` in `tests/unit/staging/declared_marker_test.cc`.
- **Cost:** None.
