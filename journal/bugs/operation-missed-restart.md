# A node that was paused during restarts never learned of them

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Its `status` called a restarted node dead in 10 of 40 calls, and its `down` left that node
  running in 1 of 2. If all its peers had been restarted, it never rejoined.
- **Cause:** A restarted node announced itself once, and only to supervisors.
- **Fix:** `NodeAnnouncer` repeats the announcement until each supervisor confirms it, learns of other
  restarts from the replies, and gives the addresses to the data process.
- **Test:**
  `tests/cluster/lifecycle/test_lifecycle_discovery.py::test_node_that_was_paused_during_all_restarts_learns_of_them`;
  seen to fail without the fix.
- **Cost:** Two control messages changed. A node's table can be stale for about 2 s after it resumes.
