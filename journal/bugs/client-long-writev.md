# An appending `writev` of many buffers was torn whenever the preload library left it to FUSE

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Records of 334 buffers from two nodes were interleaved through FUSE, which the library used for
  inherited descriptors and now uses for all writes.
- **Cause:** Each buffer takes one of a request's 256 pages, and each request is appended by itself.
- **Fix:** The library joins the buffers of an append of up to 1 MiB that spans more than 32 pages. This does not
  help without the library.
- **Test:** `AppendOfManySegmentsIsAtomic` in `tests/unit/preload/fast_path_test.cc`. It passed with the earlier library
  too, which served its own descriptors through shared memory.
- **Cost:** One copy of such an append, and an `F_GETFL` for each `writev` of several buffers.
