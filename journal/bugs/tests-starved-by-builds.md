# The full test run fails because its own steps starve each other

State: fixed

- **Found by:** CI.
- **Symptom:** Two tests failed in 2 of 2 full runs. A partition test under TSan waited 86 s for its clients,
  and passes alone in 23 s. A simulated hour of rewrites reached the limit of 600 s under ASan, and takes 89 s
  in the release build.
- **Cause:** Builds and linters ran beside the cluster tests, at a lower priority. With
  `sched_autogroup_enabled`, priorities compare only within a session, and the tests' clients shared one
  session's weight with 32 compilers, while each daemon had a session of its own. That is reasoned from the
  setting, not traced. The second test lists a whole tree 20,000 times, which is too much for a sanitizer.
- **Fix:** `scripts/test.sh` has two phases, and the cluster tests run alone in the second. Sanitizer builds
  run the simulated hour on a tree of one file; the release build also runs it on the whole tree.
- **Test:** The full run itself.
- **Cost:** A longer run.
- **Failed attempts:** Lower priorities ([test-scheduling.md](../test-scheduling.md)).
