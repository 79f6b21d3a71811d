# A fence outlasted its owner's `close` during a second fault

State: fixed

- **Found by:** an independent tester (a model), once; then reproduced in a unit test.
- **Symptom:** the session of a revoked `flock` lock still got `EIO` 2.5 s after the lock's last descriptor was closed.
- **Cause:** the fence ended only when the primary had answered the unlock. Calls waited 1 s for that, and then failed.
- **Fix:** a revoked lock fences no session once the release of its handle has begun. By reasoning, the writebacks of the
  node's dirty mappings still precede that, and a second fault can stall them.
- **Test:** `LockFenceTest.CloseEndsTheFenceWhileItsUnlockIsStalled`.
- **Cost:** none.
