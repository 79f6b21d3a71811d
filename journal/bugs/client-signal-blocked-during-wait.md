# A preloaded thread kept `SIGTERM` blocked while it waited for another thread's call

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Reasoned from the source: a process whose daemon is paused might then not start to exit.
- **Cause:** Only waits for the daemon let unhandled signals through, not those for the library's mutexes.
- **Fix:** The mutexes do so once a second.
- **Test:** `tests/cluster/preload/test_preload_faults.py::test_client_of_paused_daemon_can_be_terminated` covers only the
  wait for the daemon.
- **Cost:** None measured.
