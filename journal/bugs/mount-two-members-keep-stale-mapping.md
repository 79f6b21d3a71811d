# With two members, a mapping never showed a write whose `close` had returned during its node's pause

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** 3 and 4 of 10 rounds with a pause of 3.5 s.
- **Cause:** a sole survivor's close updates no other mount. The other node revalidated its files only after an eviction, or
  if it had seen itself as a sole survivor.
- **Fix:** a mount revalidates its readable files after every gap in its node's lease.
- **Test:** `test_mapping_sees_a_close_during_a_pause_of_one_of_two_nodes` in `tests/cluster/page_cache/test_page_cache_faults.py`.
- **Cost:** a comparison of the mapped pages after each gap, also after a suspension of the job.
