# `F_GETLK` reports pid 0 after a partial unlock

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run. A caller that passed the pid to `kill` would signal its own process group.
- **Cause:** Linux sends pid 0 with `F_UNLCK`, and the primary stored the pid of every request.
- **Fix:** an unlock keeps the stored pid.
- **Test:** `FileLocksTest.PartialUnlockKeepsTheProcessId`.
- **Cost:** none.
