# Under the preload library, a FIFO in the store sends no `SIGIO`

State: open

- **Found by:** a comparison of the manual with its earlier versions (a model).
- **Symptom:** So it is with a terminal that is opened by a path that starts in the store. Both work without the
  library.
- **Cause:** The library [marks its opens with `O_ASYNC`](../direct-descriptors.md), and Linux registers a descriptor
  only when `F_SETFL` changes that flag.
- **Fix:** None was tried.
- **Test:** `tests/cluster/preload/test_library_limits.py::test_fifo_sends_sigio`, expected to fail.
