# An append across a chunk boundary stalls other appenders at its node's eviction, and can be torn

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** A node that appended records of 1,000,000 bytes was cut off for 13 s. In 2 of 5 runs another node's
  append waited 10 s, and the interrupted one gave `EIO` and left its first part. A regression from 0.1.0, in which
  followers read zeros instead. That was worse: it was silent, any record could cause it, and after a crash the
  zeros stayed in the file.
- **Cause:** [No append may follow an unfilled range](core-follower-reads-zeros-after-grace-period.md). A range whose
  first piece is stored cannot move, so it is kept for the grace period and then cut.
- **Fix:** None built. Keeping the range would show zeros again. Erasing the first piece needs it to be invisible,
  but a rebuild of the size cannot tell it from another node's acknowledged write.
- **Test:** `ExpectedFailureTest.AppendAcrossChunksStaysWholeAfterALongPause` in `tests/unit/fs`.
- **Cost:** None.
