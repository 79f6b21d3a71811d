# A restart that was killed midway could not be repeated

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** At some of 88 kill points the final report lacked results, a hidden directory stayed, or a read-only
  directory stayed writable.
- **Cause:** The journals were removed in the order of a listing, a directory without a job file was ignored, and
  the original mode was only in memory.
- **Fix:** The job file is removed first, a recovery removes a directory without one, and the mode is journaled
  before it is changed.
- **Test:** `tests/unit/staging/committed_results_test.cc`, `RestartThatIsKilledAtAnyCallCanBeRepeated`; seen to fail
  without the fix.
- **Cost:** One more fsync, and a file for each read-only directory.
