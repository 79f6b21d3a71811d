# Tests that fork fail on one worker of a run, now and then

State: fixed

- **Found by:** a trial of the cluster tests under load.
- **Symptom:** Five tests that check their children's exit codes failed in one run, all on one xdist worker.
  The tracebacks were lost.
- **Cause:** Probably execnet's race, by which a worker can run its tests in a thread that `threading` did not
  start. A `multiprocessing` child that is forked from such a thread exits with 1 under Python 3.11, as a
  four-line program showed.
- **Fix:** Those children end with `os._exit(0)`.
- **Test:** None of its own.
- **Cost:** None.
- **Failed attempts:** The first guess was exit handlers that earlier tests had left. Four of that worker's
  earlier tests, followed by a failed one, passed.
