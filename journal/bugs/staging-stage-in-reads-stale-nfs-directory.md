# On NFS, a stage-in may read a stale directory

State: open

- **Found by:** reading the source (a model).
- **Symptom:** A false `ENOENT`, or the old files of a directory that was replaced just before. Reasoned, not
  observed.
- **Cause:** The NFS client's cache of names ([nfs-caches.md](../nfs-caches.md)).
- **Fix:** None yet.
- **Test:** None yet.
- **Cost:** None.
- **Failed attempts:** None was made.
