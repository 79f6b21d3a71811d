# The control ports never timed out a handshake

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A silent connection was still open after 20 s.
- **Cause:** The server kept no deadline.
- **Fix:** It closes such a connection after 10 s.
- **Test:**
  `tests/cluster/lifecycle/test_lifecycle_access.py::test_control_port_closes_a_connection_without_a_handshake`; seen to
  fail without the fix.
- **Cost:** None known; not measured.
