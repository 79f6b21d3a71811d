# A hidden `RWF_APPEND` can write into a hole, and a hidden `RWF_NOAPPEND` at the old end appends

State: open

- **Found by:** reasoning about [the fix for visible calls](mount-rwf-append-misplaced.md) (a model).
- **Symptom:** The process lacks the preload library, and `/proc` hides its call. After another node's unclosed write beyond a
  hole or its extending truncate, `RWF_APPEND` writes into the hole, and `RWF_NOAPPEND` exactly at the kernel's size appends.
  `RWF_APPEND` overwrites with `--write-behind`, or if the daemon raises the kernel's size before the request has arrived.
  No release was right here.
- **Cause:** The requests equal those of a shared checkpoint's `pwrite` and of a shared log's `write` in every byte.
- **Failed attempts:** An error would fail those programs under Yama. A reply cannot restart its call: `fuse_dev_do_write`
  refuses `ERESTARTSYS`.
- **Test:** `test_hidden_rwf_append_follows_an_unclosed_write_after_a_hole` in `tests/cluster/page_cache/test_hidden_calls.py`
  is an expected failure. The other forms have no test.
- **Evidence:** Linux 6.12, `fs/fuse/file.c`, `fuse_write_flags`; `generic_write_checks` reads the size without a request.
