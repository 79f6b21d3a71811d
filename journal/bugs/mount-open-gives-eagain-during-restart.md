# `open` gives `EAGAIN` just as a restarted daemon mounts

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 83 errors in 15 restarts with 8 readers.
- **Cause:** the daemon serves requests before it has opened its own mount, which needs them served. An update of
  the kernel's size then used no descriptor, and returned its initial result.
- **Fix:** such an update fails with `ENOTCONN`, as calls do before the restart.
- **Test:** `PageCacheTest.OpenReturnsTheErrorOfALoadThatSendsNoRequest`, for the error's propagation.
- **Cost:** none.
- **Failed attempts:** waiting for the descriptor was rejected without a trial. A create in the root holds the lock
  that the daemon's own lookup needs.
