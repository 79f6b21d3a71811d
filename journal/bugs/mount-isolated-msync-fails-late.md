# On a cut-off node, `msync` and `close` of a dirty mapping gave `EIO` 35 s late

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** after 48 s instead of 10 with `--io-timeout 5s`. It was a regression of [another
  fix](mount-partition-damages-idle-mapping.md).
- **Cause:** the daemon delays the writeback that its own drop of a dirty page starts. A call that waits for that page
  sends no request.
- **Fix:** the delay ends once an unlock needs the writeback, or `/proc` shows a thread of the file's openers, writers or
  mappers in an uninterruptible sleep in `close` or in a call on the file. [Hidden calls stay
  open](mount-hidden-msync-fails-late.md).
- **Test:** `test_call_on_an_isolated_node_starts_the_timeout_of_its_writeback` in `tests/cluster/page_cache/test_page_cache_faults.py`.
- **Cost:** each delayed writeback reads `/proc` four times a second. Such a `close` of another file ends the delay too.
- **Failed attempts:** reasoned and rejected. Leaving the dirty page cached would serve its old bytes. Replying before the
  bytes are stored needs memory for all dirty pages.
