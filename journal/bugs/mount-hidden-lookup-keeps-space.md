# Lookups from outside the daemon's PID namespace can keep a removed file's space for 10 s

State: open

- **Found by:** a developer (a model), as the cost of [another fix](mount-hidden-open-fails-during-replace.md).
- **Symptom:** for 10 s after such a caller has raced with a removal, up to 1,024 files that such callers look up keep their
  space for 10 s, even in a full store.
- **Cause:** all those requests have the thread id 0, so none shows which call has ended.
- **Fix:** none. Ending a pin at the next request is what gave a false `ENOENT`.
- **Test:** `PathResolverTest.FinishedCallOfAHiddenCallerPinsNothing`, an expected failure.
- **Cost:** none.
