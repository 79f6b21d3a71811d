# The daemons of all fault tests shared one application's processor time

State: fixed

- **Found by:** a full test run at a load of 160, in which two fault tests reached their 150 s without progress enough. One of them takes 4 s alone.
- **Symptom:** Every node of those stores logged that it was starved, with timers 20 to 60 ms late.
- **Cause:** With `sched_autogroup_enabled`, Linux divides the processors among sessions. Each of the checker's applications, each other store and
  each guest has its own. The fault tests' supervisors stayed in the session of the test run, with up to 16 stores and all of pytest.
  That may also explain the earlier timeouts of these tests under the sanitizers; it was not shown.
- **Fix:** Each supervisor starts a session, as on a node of its own. No test's limit, workload or fault has changed. Starvation itself
  is tested by throttling a daemon, and in the simulator.
- **Test:** `test_no_fault_means_no_error_and_no_eviction[mount]`, four copies in one session beside 40 busy sessions, at a load of 120, with and without the fix at the same time:
  29 to 31 s with it, and none of the four had ended after 80 s without it.
- **Cost:** None.
- **Failed attempts:** A slower product was suspected first, but `bfcb703c` took the same 6 to 11 s at a load of 70. One copy of the test showed little (39 s against 46 s).
