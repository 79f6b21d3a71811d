# Writes that wait for an unavailable shard block their node's other writes

State: open

- **Found by:** a review of the source (by a model).
- **Symptom:** Both holders of a shard are paused. Once the waiting writes fill the pool, a write to an intact
  file waits until they end.
- **Cause:** A write keeps its transfer memory across its attempts.
- **Fix:** None built. The front ends hold the bytes of those writes too.
- **Test:** `ExpectedFailureTest.WritesToAnUnavailableShardDelayNoOtherWrite` in `tests/fs`.
- **Cost:** None.
