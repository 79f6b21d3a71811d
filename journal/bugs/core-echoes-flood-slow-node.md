# The echoes of all members displace the data of a slow node

State: fixed

- **Found by:** a developer, in a simulation of 32 saturated nodes, and another one on 20 daemons with links of 30 Mbit/s.
- **Symptom:** A node with a quarter of the others' rate was retired, and its writes took 35 s instead of 18 s. Before reads and writes
  [avoided slow nodes](../avoiding-slow-nodes.md), a call timed out. On the daemons, 1,006 MB of echoes accompanied 726 MB of data.
- **Cause:** Each member with a slow call sent echoes without a pause. They took the node's link, and do not count as its load, so it seemed
  slow and idle. The node itself measured four peers and their references at all times.
- **Fix:** A node accepts four investigations at a time, and declines the first echo of others. A node whose references are slow too
  pauses for 2 s, and then measures one peer at a time for 15 s.
- **Test:** `DataPathTest.FewOfManyClientsMeasureASlowNode` and `NodeWhoseReferencesAreSlowMeasuresOnePeerAtATime`.
- **Cost:** `EchoRequest` has new fields. On a congested node, the measurement of a real fault can start 7 s later. With 20% loss, 11 of 400
  simulated evictions took over 10 s, against 9 without the pause.
