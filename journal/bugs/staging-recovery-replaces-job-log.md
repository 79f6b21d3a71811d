# A restart or recovery replaced the job's log with a precopy

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `mayfly run --checkpoint ... --stage-out /r DIR >> DIR/job.log`, whose first attempt wrote `/r/job.log`. The restart
  renamed that precopy over the log, and exited with 0. `mayfly recover --replace` did the same.
- **Cause:** Only the final stage-out checked `Transfer::reserved_paths`. Passes saved such a file, and the recovery knew no reserved paths.
- **Fix:** `job.jsonl` has the killed job's reserved paths, and the recovery adds those of its caller. It withholds their precopies,
  also under `--allow-unclosed`. The resumed job exits with 123, as the uninterrupted one does. This covers the paths of reports too.
- **Test:** `test_restart_keeps_the_log` and `test_recovery_keeps_the_log` in `tests/cluster/staging/test_job_logs.py`.
- **Cost:** New optional fields in `job.jsonl`.
- **Failed attempts:** Reasoned and rejected: a pass that fails the file would block every commit, and one that skips it would lose it at a kill.
