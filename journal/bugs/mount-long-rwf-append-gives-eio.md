# A long `RWF_APPEND` gave `EIO` beside another node's idle writer

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Without the preload library, `lseek(SEEK_END)`, `write`, `fstat` and a `pwritev2(RWF_APPEND)` of 1 MiB gave `EIO`
  while another node had the file open for writing.
- **Cause:** A request at the kernel's size counted as the first of its call only if the server had not changed that size since
  `Handle::size_serial`, which dates from the open. `apply_append_flag` took any other for the rest of an interleaved call.
- **Fix:** It is also the first if the previous request extended the size, and the server has changed nothing since its arrival. Equal
  first bytes would have been no proof: the later requests of a periodic buffer have them too.
- **Test:** `tests/cluster/page_cache/test_write_calls.py::test_long_rwf_append_succeeds_beside_another_nodes_idle_writer`. It failed
  without the fix.
- **Cost:** None.
