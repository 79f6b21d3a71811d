# `recover` brings back files that the job had deleted or renamed

State: open

- **Found by:** a developer (a model).
- **Symptom:** They return if the change came in the job's last minute, or after the death of the node that had
  saved them.
- **Cause:** Only the node that made a precopy knows when to remove it.
- **Fix:** none yet. The first case cannot be avoided while deletions do not wait for the archive. The second needs
  a successor for a dead node's journals, for which there was no time.
- **Test:**
  `tests/cluster/test_staging_known_bugs.py::test_recovery_omits_files_deleted_after_the_death_of_their_node`, an
  expected failure.
- **Cost:** none.
