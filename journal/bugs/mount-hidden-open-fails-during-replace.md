# Outside the daemon's PID namespace, a path that another node replaces can give `ENOENT`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Four processes read a file that another node kept replacing by `rename`: 30 and 49 of about 42,000 opens gave
  `ENOENT`, and none of 44,264 within the namespace. `stat`, `chmod` and other calls with a path fail too.
- **Cause:** `PathResolver::retries_` is keyed by the thread id, which is 0 for all such callers. So one's
  first `ESTALE` counts as another's second, and any request ends another's pin.
- **Fix:** Such callers cannot be told apart, so they always get `ESTALE`. For 10 s after one, each of their lookups pins
  its result for 10 s, and no request ends that pin. A node keeps at most 1,024 such pins.
- **Test:** `test_hidden_open_of_a_path_that_is_being_replaced_succeeds` in `tests/cluster/page_cache/test_hidden_calls.py`, and
  `PathResolverTest.HiddenCallersDoNotEndEachOthersRetries`.
- **Cost:** A pinned file keeps its space for up to 10 s after its removal. Such a caller's removed working directory gives
  `ESTALE` instead of `ENOENT`. So does a replaced path if its caller is descheduled for longer than its pin lasts.
