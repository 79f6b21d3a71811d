# Without the preload library, `RWF_APPEND` can write into a hole, and `RWF_NOAPPEND` at the old end appends

State: open

- **Found by:** reasoning about [the fix](mount-rwf-append-ignored.md) (a model).
- **Symptom:** Another node has written beyond a hole and has not closed the file. `RWF_APPEND` then writes into that hole,
  and `RWF_NOAPPEND` exactly at the kernel's outdated size appends. Neither overwrites anything, but both were right while
  every write was inspected. Where `/proc` hides the call, `RWF_APPEND` also leaves a hole after another node's truncate,
  and still overwrites with `--write-behind`, or if the daemon raises the kernel's size before the request has arrived.
  A truncate between two requests of a split append, or an eviction after which the daemon raises the kernel's size, can
  tear it without an error if the call is hidden or its rest equals its first bytes.
- **Cause:** These requests equal those of plain writes, which every rank of a shared checkpoint sends.
- **Fix:** Partial. The call is inspected in two rare states: the file has no other writer and is longer than the kernel's
  size, as after another node's `truncate` (once for each size); or the descriptor has already overwritten with `RWF_NOAPPEND`.
- **Failed attempts:** No rare state covers the rest, not even with one inspection for each descriptor. In
  `test_plain_reads_and_writes_are_not_inspected`, the first write to `slabs` has the request and the state of the first test below,
  and each append to `log` has those of the misplaced `RWF_NOAPPEND`.
- **Test:** `test_rwf_append_follows_an_unclosed_write_after_a_hole` and `test_rwf_noappend_overwrites_at_the_kernels_size` in
  `tests/cluster/semantics/test_fuse_limits.py`, and `test_hidden_rwf_append_follows_another_nodes_truncate` in
  `tests/cluster/page_cache/test_hidden_calls.py`, are expected failures. The hidden overwrites have no test.
- **Evidence:** Linux 6.12, `fs/fuse/file.c`, `fuse_write_flags`; `generic_write_checks` reads the size without a request.
