# Writes that wait for an unavailable shard block their node's other writes

State: fixed

- **Found by:** a review of the source (by a model).
- **Symptom:** Both holders of a shard are paused. Once the waiting writes fill the pool, a write to an intact file
  waits until they end.
- **Cause:** A write kept its transfer memory across its attempts. In the mount, it also kept the one credit for a
  request in an overflow buffer.
- **Fix:** While a shard is waiting, writes return their memory, and build their blocks for each attempt. A write in
  an overflow buffer returns its resident pages and its credit after 100 ms. [Other buffers
  remain](core-stalled-writes-fill-front-ends.md).
- **Test:** `TransferMemoryTest.WritesToAnUnavailableShardDelayNoOtherWrite` and
  `FuseChannelTest.StalledPayloadInAFileDoesNotBlockTheNext`. With 2 of 8 daemons paused, 291 of 300 concurrent
  writes completed instead of 68 (one run).
- **Cost:** While a shard is waiting, writes have 1/16 of the pool in flight.
- **Failed attempts:** The first part alone passed the unit test, and left the count at 68.
