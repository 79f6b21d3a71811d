# Without the preload library, `RWF_APPEND` can write into a hole, and `RWF_NOAPPEND` at the old end appends

State: fixed

- **Found by:** reasoning about [the fix](mount-rwf-append-ignored.md) (a model).
- **Symptom:** Another node had written beyond a hole and had not closed the file. `RWF_APPEND` then wrote into that hole,
  and `RWF_NOAPPEND` exactly at the kernel's outdated size appended. Both were right while every write was inspected.
  A hidden `RWF_APPEND` left a hole after another node's truncate. A truncate or an eviction between two requests of a
  split append tore it without an error if the call was hidden or its rest equalled its first bytes.
- **Cause:** These requests equal those of plain writes. The daemon also changes the kernel's size during a call, which hid
  whether the call had returned.
- **Fix:** The flags matter only at the kernel's size of a file that may have another size: it has a second writing node, or
  its known size differs. Exactly those requests are inspected, by one read of `/proc/TID/syscall`; the descriptor and the
  buffers are read only if the call has a flag. A hidden write beyond a truncated end gives `EINTR` once. A misplaced append fails
  with `EIO` unless the previous call is proven to have returned: the daemon measures the kernel's size inside each of its own
  loads, which the kernel ignores if a write returns meanwhile. [Hidden calls keep a part of it](mount-hidden-rwf-append-misplaced.md).
- **Cost:** None for a file with one writing node, or for a write at another offset. Unpreloaded sequential writers of a shared
  file pay the read, and from Linux 6.9 so do appenders beside another writing node. Under continuous hidden appends and a truncate every
  5 ms, 1 of 19,938 misplaced appends got a needless `EIO`.
- **Failed attempts:** Rarer states (one inspection for each descriptor or size) miss a flag that follows a plain write. Failing
  every hidden append after any change of the kernel's size, even with a measurement at the request's arrival, gave a needless `EIO` for
  6 of 49. Counting the size after an ignored load as one of the daemon's failed a third of the test's runs under load; without that, none of
  120 did. A size that no program writes at would mark every append, but each `stat` replaces it.
- **Test:** `test_rwf_*` and `test_split_append_*` in `tests/cluster/page_cache/test_write_calls.py`, their hidden forms in
  `test_hidden_calls.py`, and `tests/cluster/scale/test_inspection_counts.py`.
- **Evidence:** Linux 6.12, `fs/fuse/file.c`, `fuse_write_flags` and `fuse_write_update_attr`.
