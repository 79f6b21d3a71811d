# A synced store into an outdated page is torn into a value that nobody wrote

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** every run: 2 stored over another node's 1000 became 770.
- **Cause:** bytes that equal the outdated base count as not stored.
- **Fix:** the writeback fails with `EIO` if both nodes have changed a byte of an 8-byte word, and the merge
  would keep another byte of it. [A store that changes no byte](mount-store-equals-outdated-byte.md) stays
  undetectable.
- **Test:** `tests/cluster/page_cache/test_page_cache.py::test_store_into_an_outdated_word_fails_instead_of_tearing_it`;
  seen to fail without the fix.
- **Cost:** unsynchronized overlapping stores of two nodes can fail the job.
