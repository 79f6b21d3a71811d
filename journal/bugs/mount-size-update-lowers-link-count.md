# `link` gives `ENOENT` while another node appends to the file

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 457 of 5,396 calls, while two processes linked and unlinked names of an open file.
- **Cause:** an update of the kernel's size also carries the link count. During an UNLINK the kernel adopted the
  lowered count and then decremented it to 0, at which it refuses `link` without a request.
- **Fix:** such an update never lowers the kernel's count of a file with several names. `stat` reports the count
  of its own request.
- **Test:** `tests/cluster/semantics/test_posix_links.py::test_links_succeed_during_another_nodes_appends`; seen to fail
  without the fix.
- **Cost:** one `statx` for each update of such a file.
