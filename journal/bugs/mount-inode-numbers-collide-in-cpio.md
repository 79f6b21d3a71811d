# The low 32 bits of inode numbers collide, so `cpio` gives linked files wrong contents

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 38 of 40 files.
- **Cause:** `st_ino` was the file id, whose low bits count the files of one shard.
- **Fix:** `st_ino` also has the shard, bit-reversed, at the top of its low 32 bits.
- **Test:** `tests/cluster/semantics/test_posix_links.py::test_inode_numbers_differ_in_the_32_bits_that_cpio_keeps`;
  seen to fail without the fix.
- **Cost:** log messages about internals name the file id, which now differs from `st_ino`.
