# The simulator took the orphan of a silently dead closer for a leak

State: fixed

- **Found by:** the simulator, in two of 100,000 seeds (49186 and 68043 at `cd47aa63`).
- **Symptom:** "empty store uses 47200 bytes of data".
- **Cause:** In both, a node had flushed its last writable handle and died silently before the release. The store keeps such a node's unlinked files until it
  restarts, which is a known issue. The simulator restarts the dead nodes that are listed as users or writers before it deletes everything, but not a closer, which only the unlink lists.
- **Fix:** It also restarts a closer, if the history shows that the node has not closed that file. The store's code is unchanged.
- **Test:** Both seeds pass, with the same events up to the restart.
- **Cost:** None.
