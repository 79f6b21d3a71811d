# A result that was closed just before its node died counted as unconfirmed

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A node was killed right after 20 closes, and COMMAND later failed. The resumed job lacked some of
  those results.
- **Cause:** The primary learned of a close only with the handle's release, which FUSE sends after `close` has
  returned.
- **Fix:** The FLUSH waits for its report. If the process that opened and wrote an `O_WRONLY` descriptor closes it
  for the first time, that confirms the close. [Other closes](client-close-of-duplicate.md) remain ambiguous.
- **Test:** `InterruptionTest.IsUnknownOnlyIfTheClosedDescriptorMayHaveADuplicate` in
  `tests/unit/metadata/sync_rules_test.cc`, whose predecessor asserted the old result;
  `tests/cluster/staging/test_killed_writers.py::test_close_is_confirmed_despite_the_immediate_loss_of_its_node`.
- **Cost:** See [the announcements](client-half-file-of-dead-node.md).
