# Buffered writes that wait for an unavailable shard block others of their kind

State: open

- **Found by:** reading the code.
- **Symptom:** With `--write-behind`, a write to an intact file waits behind them. By the code, so do S3 uploads,
  and the mount's large writes behind stalled writebacks.
- **Cause:** Their bytes exist only in a pool of the daemon.
- **Fix:** None built. They would have to move to disk.
- **Test:** `WriteBehindTest.ExpectedFailureWritesToAnUnavailableShardDelayNoOtherWrite` in `tests/fs`.
- **Cost:** None.
