# A test's guest hangs at boot, now and then

State: fixed

- **Found by:** CI.
- **Symptom:** `test_staging_ignores_client_caches` reached its 500 s without any output. The console showed
  soft lockups of two `migration` threads from about the third second on, and a processor without ticks.
- **Cause:** QEMU 7.2 with one thread for each processor can hang a kernel that patches code which another
  processor is running, and every boot does that for its static keys. A guest that toggles
  `kernel.sched_schedstats` beside three busy pipelines hung in 2 of 2 runs, after 17 and 41 of 150 cycles.
  The console of the failed run has no stack, so that it was this hang is inferred.
- **Fix:** The tests unpack QEMU 10.0 from Debian's backports, as they do their kernels. It passed 4 of 4 such
  runs.
- **Test:** `tests/cluster/page_cache/test_guest.py::test_guest_survives_patching_of_running_kernel_code`.
- **Cost:** One more download, and a test of 18 s.
- **Failed attempts:** `-accel tcg,thread=single` also passed, with all guest tests. It was rejected because
  the guest's processors then never run at once, which hides races; the longest test took 97 s against 76 s.
  Repeating a hung boot would have left the same hang possible during a test.
