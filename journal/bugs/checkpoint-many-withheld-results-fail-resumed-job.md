# Many withheld results fail the resumed job, and equal names restore other directories

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** With more than about 6,500 withheld results, a job that writes all of them again exits with 123. If each rank's directory has a
  withheld file with the same name, one rank's create gives the `mkdir` of the others `EEXIST`.
- **Cause:** Each poll carried all watched paths, so they were limited to 256 KiB. A create looked up the directory of each path with
  its last name, through the layer that restores earlier results.
- **Fix:** Each node gets the paths once for each lease, and reports each creation once, both in parts. A create takes its path from the
  node's cache and confirms it, and only otherwise tries all paths. Neither restores anything.
- **Test:** `tests/cluster/checkpoint/test_unclosed_results.py::test_many_withheld_results_with_one_name_are_written_again`, with 300 KB of paths; seen to fail without the fix.
- **Cost:** Each node keeps all withheld paths.
- **Failed attempts:** None.
