# The main job has never passed on 1,000 nodes

State: open

- **Found by:** a developer (a model).
- **Symptom:** The only all-to-all on 1,000 separate machines gave `EIO` on one node, at an earlier commit; see [that
  run](../leader-overload.md). With 1,000 local daemons of 64 MiB, `mayfly-bench` [failed after the
  stage-in](../main-job-on-256-machines.md#on-one-machine), and its message was lost. 750 local daemons pass.
- **Cause:** Unknown for the separate machines. Their network had lost links, that node the most, and one slow machine
  has since failed a job of 256 in the same way. The local failure is probably the test machine's `kernel.pid_max`: a
  node has 33 threads and processes.
- **Fix:** None. The run has to be repeated with its logs kept. Nothing checks the ARP limit that `docs/sizing.md` says
  to raise for such a store.
- **Test:** None: it needs 1,000 machines. `benchmarks.storms main-job` runs the case.
