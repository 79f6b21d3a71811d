# A file with many small holes gave `EIO`, and its shard could be neither re-protected nor merged

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A hole of 64 bytes in each 512. Without any fault, a read on a node without a copy gave `EIO`.
  After a crash the shard kept one copy. After a pause and a crash, 3 shards stayed unavailable (2 of 2 runs).
- **Cause:** The extents of a split block share one buffer, and a frame carries the whole buffer for each of
  them. Senders limited only their number, so the frame exceeded 16 MiB, and the receiver closed the
  connection at each retry. The simulated network checked no payload size, and passed shared buffers on as
  shared.
- **Fix:** A read whose buffers exceed its bytes by more than two blocks, and every exported page, copies the
  visible bytes to buffers of their own (`trim_blocks`). The originals are verified after the copy, and a
  corrupt one gives a corrupt copy. `Endpoint` now fails any request or reply that exceeds a frame with
  `EMSGSIZE`. The simulated network checks the payload and duplicates repeated buffers.
- **Test:** `SplitBlocksTest.FileWithManyHolesIsReadMergedAndReprotected` in `tests/unit/replication`. It failed
  without the fix. `EndpointTest.RefusesARequestOrReplyThatExceedsOneFrame` was run only with it.
- **Cost:** A copy and two checksums for each split block of such a read or page; not measured.
- **Failed attempts:** Sending each buffer once for each frame was only reasoned about. It bounds nothing when
  the extents have different buffers, and sharing would still end at the boundary of a page.
