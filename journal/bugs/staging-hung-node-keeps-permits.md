# A hung node keeps the permits of `--archive-concurrency`

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** With `--archive-concurrency 2` and hung reads on one of 4 nodes, a stage-in stops, and an import gives `EIO` after
  `--io-timeout`. Limits of 4 and 8 passed. Separately, if the archive is a node-local file system, the survey of mounts waits 60 s
  for each path on a hung node, without a message.
- **Cause:** A running call keeps its store-wide permit. A stage-in releases the permits once for each abandoned attempt, and the
  node's queued calls then take them and hang too. An import never releases them.
- **Fix:** none was tried. Releasing each permit after 2 s would lift the limit on an overloaded archive, which it must protect.
  The node needs evidence that the archive answers other nodes, such as a probe outside the limit.
- **Test:** `TakeoverTest.HungNodeBlocksAnImportWithAConcurrencyLimit`, an expected failure.
