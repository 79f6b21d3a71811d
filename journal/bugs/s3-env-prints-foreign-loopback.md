# `s3-env --rank R` printed the loopback address of another host

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Without `--s3-interface`, the endpoint was unreachable, or another program's.
- **Cause:** Nothing compared the node's host with the caller's.
- **Fix:** The command fails, and names the option.
- **Test:**
  `tests/cluster/lifecycle/test_lifecycle_teardown.py::test_s3_env_refuses_the_loopback_endpoint_of_another_host`; seen
  to fail without the fix.
- **Cost:** None known; not measured.
