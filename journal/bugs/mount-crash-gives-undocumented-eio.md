# A write in flight at a daemon's crash can give `EIO`, which the manual did not list

State: fixed

- **Found by:** a checker run; traced by an independent tester (a model).
- **Symptom:** `SIGKILL` of a daemon during its first large writes gave one of them `EIO` instead of `ECONNABORTED`.
- **Cause:** The daemon was reading the request into pages that were not resident. With a fatal signal pending, the kernel cannot
  fault them in, and `fuse_dev_do_read` ends the request with `EIO` (seen with the tracepoint `fuse_request_end`).
- **Fix:** The manual lists `EIO`. The call fails either way, and no data is affected.
- **Test:** None.
- **Cost:** None.
