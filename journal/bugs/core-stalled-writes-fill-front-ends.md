# Buffered writes that wait for an unavailable shard block others of their kind

State: open

- **Found by:** reading the code.
- **Symptom:** By the code, S3 uploads to intact shards wait behind stalled ones, and the mount's large writes behind
  stalled writebacks. [Write-behind](core-stalled-write-behind-blocks-other-files.md) is fixed.
- **Cause:** Their bytes exist only in a pool of the daemon.
- **Fix:** None built. They would have to move to disk.
- **Test:** `ExpectedFailureTest.UploadToAnUnavailableShardDelaysNoOtherUpload` in `tests/unit/s3`.
- **Cost:** None.
