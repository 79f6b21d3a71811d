# A hung archive client on the coordinator stops a stage-out that other nodes could finish

State: open

- **Found by:** a developer (a model), while fixing [the same fault on other
  nodes](staging-archive-hangs-on-one-node.md).
- **Symptom:** The final stage-out waits for `--archive-timeout`, names the files, and exits with 123. A
  checkpoint's copy that hangs on any node holds up its commit in the same way.
- **Cause:** The coordinator lists the top directory, and runs the work that others refuse. Only its eviction moves
  that role.
- **Fix:** none yet, for lack of time: the roles of coordinator, drain leader and plan runner would all have to
  move.
- **Test:**
  `tests/cluster/test_staging_known_bugs.py::test_other_nodes_stage_out_if_the_archive_hangs_on_the_coordinator`, an
  expected failure.
- **Cost:** none.
- **Also open:** a node on which writes hang while `stat` returns is awaited like a slow one.
  A hung node's calls also keep their permits, and can use up a low `--archive-concurrency`.
