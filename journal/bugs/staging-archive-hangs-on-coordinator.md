# A hung archive client on the coordinator stopped a stage-out that other nodes could finish

State: fixed

- **Found by:** a developer (a model), while fixing [the same fault on other
  nodes](staging-archive-hangs-on-one-node.md).
- **Symptom:** The final stage-out waited for `--archive-timeout`, named the files, and exited with 123.
- **Cause:** The coordinator lists the top directory, and runs the work that others refuse. Only its eviction moved
  that role.
- **Fix:** A coordinator whose calls hang while another node's return abandons its attempts, fails the job and
  refuses new ones. The command then restarts the transfer on the next daemon. [Other
  roles](staging-archive-hangs-on-drain-leader.md) were fixed later.
- **Test:**
  `tests/cluster/staging/test_staging_known_bugs.py::test_other_nodes_stage_out_if_the_archive_hangs_on_the_coordinator`.
- **Cost:** None.
