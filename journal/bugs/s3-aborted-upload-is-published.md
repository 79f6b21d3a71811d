# An aborted upload appears later, and replaces a newer PUT

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A client disconnects from CompleteMultipartUpload, aborts the upload (204) and PUTs other
  contents (200). The completion, which is still copying its last part, then replaces them: 3 of 3 rounds.
- **Cause:** The completion linked an unnamed file under the key. Nothing tied that step to the upload, and an
  open handle kept the removed part readable.
- **Fix:** The completion links its result into the upload's directory, and publishes it by a rename. The
  abort unlinks everything in that directory, so either the rename precedes the abort's reply or it fails.
  Renames gained the `EntryCondition` that `If-Match` needs.
- **Test:** `tests/cluster/s3/test_s3_races.py::test_upload_is_either_aborted_or_completed`, which failed without
  the fix.
- **Cost:** A few more metadata requests for each completion; not measured. `RenameEntry`, `LinkEntry` and
  `RenameIntent` have a new field.
- **Failed attempts:** Reasoned and rejected: looking the upload up again just before the link only shortens
  the window. An abort and a completion can both still report success if a third request replaces the object
  between the rename and the abort's last check; the object is then gone in either order.
