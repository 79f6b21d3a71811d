# A slow `fsync` was taken for a hung archive

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With an `fsync` of 17 s, a file was copied 6 times in 100 s and never archived.
- **Cause:** [The detection of hangs](staging-archive-hangs-on-one-node.md) required only that no call had returned.
- **Fix:** After 10 s the node calls `stat` on the archive. If that returns, there is no hang.
- **Test:** `tests/cluster/staging/test_staging.py::test_slow_fsync_is_not_taken_for_a_hang`; it fails without the fix.
- **Cost:** a node on which only writes hang was awaited again, until [a further fix](staging-hung-fsync-is-awaited.md).
