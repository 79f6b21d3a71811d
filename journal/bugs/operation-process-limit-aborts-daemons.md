# Workers that reached `ulimit -u` made all daemons abort

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In 3 of 3 runs, all 4 daemons aborted, and none of 200 closed results survived.
- **Cause:** Thread pools started threads on demand, and nothing caught the exception of `std::thread`.
- **Fix:** Each pool starts one thread at bring-up, and queues calls if it cannot start another. A call that
  should run detached runs on its caller's thread instead.
- **Test:**
  `tests/cluster/lifecycle/test_lifecycle_limits.py::test_job_completes_although_the_store_can_start_no_thread`; seen to
  fail without the fix.
- **Cost:** Three idle threads in each daemon.
