# `link` of an existing file gives `ENOENT`

State: fixed

- **Found by:** CI, and an independent tester (a model).
- **Symptom:** 3 to 9% of calls while a local process reopens the file. After the removal of a name that
  another node had added, it failed CI under ASan and TSan.
- **Cause:** the kernel refuses `link` while its own link count is 0, and ignores the lookup's count after any
  concurrent write or reply. The earlier repair was skipped when the predicted size was right, and gave up
  after 5 s.
- **Fix:** each lookup of an open file measures the kernel's count. If it is too low, the daemon takes the
  inode lock, which stops writes and removals, holds back the file's other replies, and loads the count until
  the kernel has it. Closed files that have had several names are treated alike, because a count that is
  adopted during a removal is lowered twice.
- **Test:** `tests/cluster/page_cache/test_page_cache_races.py::test_link_succeeds_while_the_file_is_reopened`; seen to
  fail without the fix. Also
  `test_posix_links.py::test_open_file_can_be_linked_after_a_remote_name_is_removed`.
- **Cost:** a `statx` for each lookup of an open file, and a private open for a hard-linked one; not measured.
- **Failed attempts:** eight attempts within 1 s of a lookup with several names. That was rejected on reading:
  continuous cached writes make the kernel ignore all of them.
