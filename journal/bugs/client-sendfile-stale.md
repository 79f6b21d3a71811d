# A preloaded `sendfile` was not as current as `read`

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** It returned old bytes through an inherited descriptor, or one with `O_RDWR`, in every run.
- **Cause:** Only tracked descriptors were refreshed, and with `fstat`, which on a writing node omits other nodes'
  unpublished writes.
- **Fix:** Every descriptor of a store is refreshed by a `SEEK_END` that fails after its GETATTR, which names the
  handle as that of `read` does.
- **Test:** `SendfileFromAStreamSeesWritesOfAnotherNode` in `tests/unit/preload/fast_path_test.cc`. It failed without the
  fix.
- **Cost:** One FUSE request for each call, and a `statx` for other files. Not measured.
