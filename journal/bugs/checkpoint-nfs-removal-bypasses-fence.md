# On NFS, a deposed leader could remove a file of a later commit

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** Reasoned, not seen: a paused leader resumes with an `unlink` that it had decided on.
- **Cause:** The path led through the fence directory, but an NFS client resolves it in its cache.
- **Fix:** The file is renamed into the fence, which the server refuses once that is gone.
- **Test:** `tests/unit/staging/checkpoint_test.cc`, `ResumedLeaderCannotDeleteALaterFile`, which fails with its planted
  bug. Not run on real NFS.
- **Cost:** One more call for each removed file. The removal of an empty directory still uses the path.
