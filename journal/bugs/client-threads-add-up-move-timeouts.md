# During an outage, the timeouts of a preloaded process's threads add up

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** With 28 threads and `--io-timeout 3s`, a `pread` had not returned after 30 s. Without the library it took
  6 s. That was before [each call's moves shared one timeout](client-moves-multiply-io-timeout.md).
- **Cause:** All moves off the read mount hold one `move_mutex` (`src/client/preload/descriptor_moves.cc`) while they
  wait. They still do.
- **Fix:** None was tried. `MAYFLY_FAST_PATHS=never` avoids it.
- **Test:** None: it was seen once, and only its duration shows it.
