# A mapped store into a growing file zeroed other nodes' acknowledged writes

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Nodes extended a file by records of 200 bytes while others stored into completed records. 1 to 9 of about 1,000
  records read as zeros, in 7 of 8 runs without a fault or an error.
- **Cause:** A regression from [an attempted fix](mount-unsynced-extension-drops-mapped-stores.md). From the source, not traced: it
  raised the kernel's size outside the update lock, a concurrent update lowered it again, and the zeroed tail counted as stores.
- **Fix:** The attempt is undone.
- **Test:** None in the suite, since the code is gone. The tester's script was run again.
- **Cost:** The older bug is open again.
