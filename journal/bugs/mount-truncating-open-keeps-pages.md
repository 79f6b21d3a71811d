# Before Enterprise Linux 8.10, a file that is open could show its old bytes after `O_TRUNC`

State: fixed

- **Found by:** an independent reviewer (a model), from the kernel's changelog.
- **Symptom:** not observed. A mapping or cached `read` would show the old pages once the file had grown again.
- **Cause:** every OPEN got `FOPEN_KEEP_CACHE`. Before 4.18.0-535, `fuse_finish_open` then only sets the size to 0.
- **Fix:** an open with `O_TRUNC` does not get the flag. Later kernels ignore it there.
- **Test:** `OnlyATruncatingOpenDropsThePages` in `tests/unit/fuse/open_modes_test.cc` checks the reply. No such kernel was run.
- **Cost:** none.
