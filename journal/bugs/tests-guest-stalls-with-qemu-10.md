# A guest's boot stalls under QEMU 10 too

State: fixed

- **Found by:** CI, once.
- **Symptom:** `test_guest_has_cgroups_and_nfs` reached its 500 s. Linux 6.1 reported RCU stalls from its boot on.
- **Cause:** Unknown, and in the emulator or the guest's kernel. The console was not kept. About 80 boots at a load of over 100
  on 32 cores did not repeat it.
- **Fix:** Only the harness's reaction. A boot that has not reached the command after 90 s is repeated, and its console
  becomes a warning. A command never runs twice, so a hang after its start still fails the test.
- **Test:** `tests/cluster/page_cache/test_guest.py::test_failed_boot_is_repeated`, with a paused emulator.
- **Cost:** One more boot in each run.
- **Failed attempts:** None. `tsc=reliable` stayed out, since none of the inspected boots marked its TSC as unstable.
