# An unlink freed a file whose descriptor had outlasted its presumed last close, if its node was evicted at once

State: fixed

- **Found by:** the simulator, in 2 of 20,000 seeds.
- **Symptom:** The mount takes a close for a handle's last, although another process has received the descriptor. The node is cut off within 200 ms,
  another one unlinks the file, and after the rejoin the descriptor gives `EIO`.
- **Cause:** [That close ends the registration](../round-trips-of-mutations.md), which alone listed the node as a user at its eviction.
- **Fix:** The same mutation stores the node in the inode as a closer, with a serial number. Twice a second a node tells the primaries concerned up
  to which number its handles are released. An unlink counts an evicted closer without such a report as a user. Rejected, by reasoning: ending the
  registration at the release (a fourth request for each file), listing the node as a reader (each later close elsewhere would call it), and
  protecting the files that were closed shortly before the eviction (it rests on clocks).
- **Test:** `LastFlushTest.HandleThatOutlastsItKeepsTheFileAcrossAnEviction`, with the planted bug `evicted_closer_forgotten`, and
  `ReleasedFileOfASilentNodeIsFreed`.
- **Cost:** About 6 bytes in each written inode, and at most two one-way messages a second to each node. If the primary has changed since the last
  report, a silently dead closer keeps the space of its unlinked files.
