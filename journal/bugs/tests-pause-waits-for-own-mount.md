# A test waited for ever for a daemon's thread to stop

State: fixed

- **Found by:** `test_first_open_of_a_predicted_file_sends_no_request`, once in a loaded CI run.
- **Symptom:** A thread of the daemon had not stopped 30 s after `SIGSTOP`.
- **Cause:** The prefetcher's thread lists the daemon's own read mount. If the signal arrives during that call, the thread waits in state D for
  a reply from its stopped siblings, or in `d_alloc_parallel` for a client's lookup that needs one. It goes on after `SIGCONT`, so the product is right.
  `Store.pause_node` allowed for the first wait, and `pause_process`, a second copy of the logic, for neither.
- **Fix:** Both use `stop_process`, which allows for both waits, and names any other in its error.
- **Test:** `test_pause_returns_while_the_daemon_calls_its_own_mount` in `tests/cluster/preload/test_prefetch.py`.
- **Cost:** None.
- **Failed attempts:** Sharing the logic of `Store.pause_node` alone left the new test failing in 7 of 8 runs. The stacks showed the second wait.
