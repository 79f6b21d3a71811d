# After a daemon's crash, write-protected archive directories stayed writable

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 4 of 16 directories of mode 555 ended as 755, with exit code 0 (2 of 2 runs).
- **Cause:** The original mode was only in the walking node's memory.
- **Fix:** The `chmod` that makes a directory writable also sets its sticky and setuid bits. A successor that finds
  both removes them and the owner's write permission.
- **Test:** `StageOutTest.ReadOnlyDirectoriesGetTheirModesBackAfterACrash`; it fails without the fix.
- **Cost:** after a crash, a read-only directory that was sticky itself loses that bit.
