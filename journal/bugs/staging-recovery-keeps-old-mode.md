# A recovery kept the mode and mtime of an older file with equal contents

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A result of mode 700 had mode 644 and its predecessor's mtime after `mayfly recover`.
- **Cause:** A file with the contents of a precopy counted as that precopy.
- **Fix:** The precopy replaces it if their modes or mtimes differ, unless it is a later file or the precopy may not be
  published.
- **Test:** `tests/cluster/checkpoint/test_recover.py::test_existing_file_with_equal_contents_gets_the_mode_of_the_result`.
- **Cost:** As after a stage-out, the name has a new inode, so it loses the old one's owner and hard links, also without
  `--replace`.
