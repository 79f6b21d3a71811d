# With `--write-behind`, writes to an unavailable shard block those to intact files

State: fixed

- **Found by:** reading the code.
- **Symptom:** Both holders of a shard are paused. Once its deferred writes fill the pool, every other `write` of the
  node waits for their timeout.
- **Cause:** A write waited for memory that only other files could free.
- **Fix:** A write that finds no memory waits only for its own file. If that has no deferred write, it is stored
  before it returns.
- **Test:** `WriteBehindTest.WritesToAnUnavailableShardDelayNoOtherWrite` in `tests/unit/fs`.
- **Cost:** While the pool is full, such a write takes as long as without `--write-behind`.
