# A commit before the leader's first pass named a pass that does not exist

State: fixed

- **Found by:** a repetition of the test below, which failed in 2 of about 100 runs.
- **Symptom:** A restart set a committed directory aside for a later symlink.
- **Cause:** If the results were saved before the pass journal existed, `first_pass` in the manifest was one less than
  the first pass: 4294967296 in a failed run, whose directory had 4294967297. The recovery took it for a later one.
- **Fix:** It is the number of that pass.
- **Test:** `test_restart_publishes_a_directory_that_a_symlink_has_replaced` in
  `tests/cluster/staging/test_staging_known_bugs.py`. It meets the race only by chance.
- **Cost:** None.
- **Failed attempts:** A simulated and a real job that write the marker at once both passed without the fix.
