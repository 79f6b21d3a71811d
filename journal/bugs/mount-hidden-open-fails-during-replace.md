# Outside the daemon's PID namespace, a path that another node replaces can give `ENOENT`

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** Four processes read a file that another node kept replacing by `rename`: 30 and 49 of about 42,000 opens gave
  `ENOENT`, and none of 44,264 within the namespace. `stat`, `chmod` and other calls with a path fail too.
- **Cause (from reading):** `PathResolver::retries_` is keyed by the thread id, which is 0 for all such callers. So one's
  first `ESTALE` counts as another's second, and any request ends another's pin.
- **Fix:** None was tried, for lack of time.
- **Test:** `test_hidden_open_of_a_path_that_is_being_replaced_succeeds` in `tests/cluster/test_hidden_calls.py`, an expected
  failure. It is a race, so it is not strict.
- **Cost:** None.
