# A damaged file of size 0 downloads as an empty object

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The first deferred write of a new file fails. The mount gives `EIO`, but GET and CopyObject
  succeed.
- **Cause:** An empty object was not opened, and opening checks for damage.
- **Fix:** Every file is opened.
- **Test:** `ObjectReaderTest.DamagedEmptyFileIsAnError`, which failed without the fix.
- **Cost:** An open for each GET of an empty object; not measured.
- **Failed attempts:** None.
