# A write through shared memory raised the kernel's size again after a truncate

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** In 14 of 3,977 rounds in which a local or remote truncate raced with extending writes, the kernel's size stayed above
  the file's, even after `fsync`. No wrong bytes were seen.
- **Cause:** A write checked for a truncate before its notification waited for the update lock and a thread, and never for another
  node's. `stored_end` also outlasted such a truncate, so a later write raised the size to the old end.
- **Fix:** The update for another node's truncate counts as one, and a write that has overlapped any revalidates the size after its
  notification. The first version missed `stored_end`, which the new test found; the tester's rounds had passed 5,283 times with it.
- **Test:** `tests/cluster/preload/test_shared_memory_writes.py::test_extending_writes_do_not_undo_a_truncate_in_the_kernel`. Without the
  fix, its remote variants failed in 4 of 4 runs and its local ones in 1 of 4.
- **Cost:** One revalidation for each write that overlaps a truncate, or another node's `fallocate`.
