# `read` and `write` can fail with `EINTR` without a signal

State: open

- **Found by:** reasoning about the design.
- **Symptom:** in the cached mode, when the call races with another node's truncate. In the direct mode, when
  the daemon cannot inspect a reader that may have a mapping, and pages were just written back. A repeated
  call succeeds. The first replaces wrong bytes; the second is a regression of [the page cache
  correction](../page-cache-correction.md) under Yama from Linux 6.17.
  For callers outside the daemon's PID namespace, a tester saw over 3,000 consecutive failures of `read` while
  another process wrote back a mapping.
  Without the preload library it also affects `IORING_OP_FTRUNCATE` after another node's write, and a `write` whose inspection in
  `/proc` times out three times; the racing `read` can also return a short count. Where calls are hidden, it affects `write` in that
  race or at the size that its node last saw over another node's unclosed bytes, and `ftruncate` after a failed direct write or to a
  size that another node has just changed. There, before Linux 6.6, a mapping's last page can raise `SIGBUS` while two nodes truncate the file.
- **Cause:** the daemon cannot tell whether the kernel has zeroed or dropped the call's page.
- **Fix:** partial. A `write` takes its zeroed bytes from the caller's memory, and gives `EINTR` only if `/proc`
  hides that. A direct `read` gives it only if a written page of a file that its process maps was replaced or
  has no record. The preload library and the C API retry reads, writes and `ftruncate`, and
  [their descriptors are direct](../direct-descriptors.md), which removes the first case for stdio too. Open without them, and for
  the calls that they do not replace: those of stdio, `sendfile`, AIO and `io_uring`.
- **Test:** `tests/cluster/page_cache/test_page_cache_races.py::test_write_at_a_new_end_needs_no_repetition`, and the tests
  `test_*_gives_no_eintr` of `tests/cluster/page_cache/test_hidden_calls.py`. Their cases `fuse` are expected failures. So is
  `test_last_page_is_readable_while_two_nodes_truncate`, where the same error becomes `SIGBUS` or a short count.
- **Cost:** a retried `read` waits, using a processor, for as long as it would have failed.
- **Evidence:** Linux 6.12, `fs/fuse/dev.c`: `fuse_dev_do_write` rejects `ERESTARTSYS`, so a reply cannot
  restart the call.
