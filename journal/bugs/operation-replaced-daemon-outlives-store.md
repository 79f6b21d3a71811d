# `mayfly down` left a daemon that had been replaced on another host

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** A rank was cut off and restarted elsewhere. After the partition had healed, `down` exited with 0, and the
  old daemon kept its memory, disk file and mount.
- **Cause:** The node tables have only the latest incarnation of each rank, so it got no request.
- **Fix:** A data process that finds its successor in the views tells its supervisor. That polls the other supervisors
  once a second, and tears its node down when none has a data process. `status` on that host describes the store, with
  the successor as that rank, so its `ready` is right and stays.
- **Test:** `tests/cluster/faults/test_faults_rejoin.py::test_replaced_daemon_that_has_returned_ends_with_the_store`; seen to
  fail without the fix.
- **Cost:** It ends about a second after `down` has returned. One that stays cut off, or polls a host that never answers,
  [remains](operation-teardown-leaves-files.md).
