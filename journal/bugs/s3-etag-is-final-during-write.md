# An ETag was final before a write to several chunks had ended

State: fixed

- **Found by:** an independent tester (a model), by reading the source.
- **Symptom:** A file had the same ETag during an overwrite across a chunk boundary as after its close, so
  `If-None-Match` could confirm a half-written copy.
- **Cause:** All pieces of a write had one time, and the first chunk published it at once. So did the first step of an
  erasing `fallocate`.
- **Fix:** Such a change gets a later time after its last step.
- **Test:** `ObjectReaderTest.EtagIsNotFinalDuringAWriteToSeveralChunks`.
- **Cost:** None.
