# Without the preload library, a `read` that fails after its first bytes returns their count

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** a program that takes a short count for the end of the file, and ignores the result of `close`, sees no error.
  On a descriptor of the read mount, `close` reports no error either.
- **Cause:** `fuse_direct_io` ends with `return res > 0 ? res : err`, and `filemap_read` treats a cached read alike. No reply
  to a later request can change the sum of the earlier ones: an invalid reply or an aborted connection only sets `err`.
  A local disk with a bad sector gives the same result.
- **Fix:** none for the count. The next `read` fails while the cause lasts, and [`close` reports the error](mount-fenced-read-is-short.md).
- **Test:** `tests/cluster/faults/test_short_reads.py::test_plain_read_fails`; an expected failure.
- **Cost:** none.
- **Failed attempts:** only reasoned about. To fail the first request instead, the daemon would have to hold the whole call's
  data, up to 2 GiB, whose length no request states. Delaying the reply until the fence ends is a deadlock, since the reader must
  unlock. A signal would also kill programs that handle the count correctly. Only `fuse_direct_IO` returns an error after partial
  success, and a blocking call reaches it only with `O_DIRECT`, which the daemon cannot set.
