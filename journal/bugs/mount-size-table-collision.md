# An `O_RDWR` open gets a short file after a collision in the table of replied sizes

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 3 of 3 runs, after 332 to 16,723 rounds.
- **Cause:** the size of a closed file was predicted from a hashed table.
- **Fix:** the daemon keeps no model of the kernel's size. It measures it, and corrects it with a lookup that
  the kernel ignores after any concurrent change.
- **Test:** `tests/unit/fuse/page_cache_test.cc`, `OpenExtendsTheSizeOfAnOlderLookup`, in which no reply tells the
  kernel's size; not run without the fix.
- **Cost:** see [the page cache correction](../page-cache-correction.md).
