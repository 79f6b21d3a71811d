# A stage-in that had been killed replaced a file that was written afterwards

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** It happened within 40 rounds of `SIGKILL` and immediate writes.
- **Cause:** The daemons learn of the closed connection only later.
- **Fix:** After it has looked up a file to replace, a worker waits for a further poll of the command, which proves
  that the file preceded the command's end.
- **Test:** `KilledStageInTest.ReplacesNoLaterFileBeforeTheDaemonHasNoticed`; it fails without the fix.
- **Cost:** one call to the coordinator for each replaced file; not measured.
