# After a crash in a nearly full store, `msync` fails and damages its file

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** At 90% full, a crash of one of four nodes makes `msync` of new pages give `ENOSPC`, and the file is
  [damaged](../../docs/semantics.md#damaged-files). Four fault runs of the checker had 10 damaged files. One `msync`
  also gave `EIO` without a fault.
- **Cause:** Re-protection takes the free space, and a writeback cannot be repeated. The `EIO` was not traced. It may
  have been [a merge without its base](mount-interleaved-rows-fail.md).
- **Fix:** None was tried. Writebacks could wait for space as overwrites do. But in [one run](../leads.md) nothing was
  free 3 s later either.
- **Test:** None: in the only case that repeats the store is really full, so a test has no other outcome to expect. The
  `EIO` has not recurred.
