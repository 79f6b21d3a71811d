# A GET mixed two versions of a file that once had a killed writer

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** While an idle descriptor was open on its node, a process overwrote the file during a download, which
  ended with 200.
- **Cause:** The dead writer's writes counted as those of an active one, which exempts a download from the check.
- **Fix:** The download of a file with a dead writer fails if its mtime has changed.
- **Test:** `ObjectReaderTest.ChangeIsDetectedAfterAKilledWriter`.
- **Cost:** So does one of such a file that a live writer is still extending.
- **Failed attempts:** Not counting a dead writer as active passed that test, but not the tester's script: its node
  still reports unsynced writes while another descriptor is open.
