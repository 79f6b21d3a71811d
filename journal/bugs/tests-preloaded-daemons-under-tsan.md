# A fixture started daemons under the preload library, which failed with ThreadSanitizer

State: fixed

- **Found by:** CI.
- **Symptom:** `test_posix_semantics[test_posix_pinned_pages]` failed in all 6 runs with ThreadSanitizer: the daemons
  reported races in the `epoll` reactor, or missed the deadline of their bring-up.
- **Cause:** That test runs pytest under the preload library. The fixture `pin_buffer` starts a second store, whose
  daemons inherited `LD_PRELOAD`, so the library and the sanitizer's runtime replaced the same functions.
- **Fix:** The fixture starts its store without `LD_PRELOAD`. No assertion has changed.
- **Test:** That test, in the `tsan` stage.
- **Cost:** None.
- **Failed attempt:** That fix covered one fixture. `test_cycle_of_hidden_ofd_lock_waits_gives_no_edeadlk` starts a store too,
  and failed in the same way. Now `Store` removes the variable whenever pytest runs inside a job.
