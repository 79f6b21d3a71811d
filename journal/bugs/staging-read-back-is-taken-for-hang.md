# Under a bandwidth limit, reading a large file back is taken for a hung archive

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With `--archive-bandwidth 6M --archive-timeout 10`, a file of 120 MiB was given up, with exit code 123.
- **Cause:** Only a written chunk counted as progress. All nodes write their chunks first, and then wait for their turns to
  read them back.
- **Fix:** Each written piece and each read-back counts, also in the drain.
- **Test:** `ReadingALargeFileBackIsNotTakenForAHang` in `tests/unit/staging/interrupted_transfer_test.cc`; it fails without
  the fix.
- **Cost:** None. One read-back has up to four chunks, so the timeout must still exceed their time at the limit.
