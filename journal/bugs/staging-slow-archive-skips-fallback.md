# A slow archive took all of the job's time, and `--fallback-dir` received nothing

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** At the job's end, 68 of 400 files were in the archive, none in the fallback, and there was no report
  (2 of 2 runs).
- **Cause:** The time left mattered only without any progress.
- **Fix:** After half of the time, a copy that would not end in time at its rate yields to the fallback. The last
  background pass is ended after a quarter, or after half in a successful job with a checkpoint.
- **Test:** `SlowArchiveTest.FallbackGetsWhatTheArchiveCannotTakeBeforeTheJobEnds`; it fails without the fix.
- **Cost:** the unfinished copies of that pass are repeated, so with a fallback a stage-out that needs over three
  quarters of the time may end there.
