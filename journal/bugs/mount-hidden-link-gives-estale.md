# `link` from outside the daemon's PID namespace gives `ESTALE` while its source is being replaced

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** 137 of 2,005 calls, while two other nodes replaced the name by `rename` in a loop. Other processes get
  `ENOENT`, which Linux also returns for a file that has just lost its last link.
- **Cause:** Both attempts of the kernel find a file that is then replaced. The daemon cannot recognize the second attempt of
  the thread id 0, so it answers `ESTALE` again.
- **Fix:** None was built; the call fails either way.
- **Test:** `test_hidden_link_of_a_name_that_is_being_replaced_gives_no_estale` in `tests/cluster/page_cache/test_hidden_calls.py`.
- **Cost:** None.
