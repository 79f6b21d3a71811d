# A new directory lacked its parent's setgid bit

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Mode 0755 in a directory of mode 2770, in every run.
- **Cause:** Linux leaves the inheritance to a FUSE server.
- **Fix:** `mkdir` copies the bit.
- **Test:** `DirectoryInheritsTheSetgidBit` in `tests/unit/preload/paths_test.cc`. The tester's case failed without the
  fix.
- **Cost:** None: the permission check has just fetched the parent.
