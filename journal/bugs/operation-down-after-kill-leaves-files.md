# `mayfly down` just after `SIGKILL` of all processes left the mounts and files

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** It exited with 0, and a second `down` removed the rest. This took 3 to 55 trials.
- **Cause:** A process counted as exited once it had no executable, which precedes the release of its lock. `down`
  then left the removal to that holder.
- **Fix:** The teardown also waits for the slots of those processes.
- **Test:** `tests/cluster/lifecycle/test_lifecycle_teardown.py::test_down_waits_for_the_slot_of_an_exiting_process`; seen to
  fail without the fix.
- **Cost:** 3 s if a thread of a killed process hangs in a file system.
