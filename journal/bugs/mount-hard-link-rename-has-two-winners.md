# The same `rename` can succeed on several nodes for a file with several links, or beside many other lookups

State: fixed

- **Found by:** reasoning about [earlier fixes](mount-rename-lock-has-two-holders.md) (a model).
- **Symptom:** `rename` returns 0 without moving anything. A stress test with a second link did not provoke it in 15,000 calls.
- **Cause:** Three guesses. Two names counted as hard links if the old one existed again later. The threads with the id 0 had one
  record for each file, which a lookup of another link replaced. And the records of all threads were dropped after 2,048 other lookups.
- **Fix:** Two names are hard links only if the second is found while the node has had no recall for the first, so that both existed
  at one instant. A hidden lookup's record ends only once the daemon has had the lock of its directory, and a thread's record only
  with that thread. [Recent kernels leave a case](mount-hidden-call-on-moved-file.md).
- **Test:** `MovedFilesTest` in `tests/unit/fuse`, which holds the lookups at each of these points. It uses the new interfaces, so it
  was not run without the fix.
- **Cost:** None for visible calls. Hidden ones cost one notification for each directory and 2,048 lookups, and one when they
  alternate between links. A `rename` between true links whose file is recalled at that moment
  [changes the paths of their descriptors](mount-hard-link-rename-moves-descriptors.md).
- **Failed attempts:** Only reasoned about: comparing the ids of the links needs a field in each lookup's result, and misses two
  links that trade names.
