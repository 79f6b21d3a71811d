# A preloaded `stat` or `read` showed a change that the caller's mapping lacked

State: fixed

- **Found by:** an independent tester (a model), in recorded histories without a fault.
- **Symptom:** a preloaded reader polls the size of a mapped file while another node appends and closes. The mapping had zeros or old
  bytes, or raised `SIGBUS`, in 10 of 10 runs.
- **Cause:** the library bypassed the kernel for each file without a writer, on the guess that the writer's close had updated the
  mappings. But a close first ends the registration, and only then updates other mounts.
- **Fix:** the mirror, path requests and reads of the read mount ask `PageCache::is_kernel_current`. That is the condition under
  which a GETATTR does nothing, so the order of the writer's steps no longer matters. See [the design](../mount-catch-up.md).
- **Test:** `test_preloaded_call_updates_the_mapping_during_a_close` in `tests/cluster/page_cache/test_mapping_visibility.py`, and
  `PageCacheTest.KernelIsNotCurrentBetweenACloseAndItsUpdate`.
- **Cost:** a hash lookup for each export to the mirror, and one GETATTR after each change of a file that is open on the main mount.
- **Failed attempts:** none.
