# Concurrent cluster tests fill the disk

State: fixed

- **Found by:** CI.
- **Symptom:** 22 tests failed with `ENOSPC` in `/tmp`, which had about 24 GB free at the start of the cluster tests.
- **Cause:** The longest tests start first, and they are also the largest. Most of their space is in the daemons' unnamed
  disk files, which `du` does not see. Measured peaks: a main job 6.3 GiB, of which four ran at once; each of the two
  faults with an SSD at 85% of the memory 5.2 GiB; each of eight partial failures under load 2.6 GiB; other fault tests up to 2 GiB.
  Every test's files also stayed until the end of the run.
- **Fix:** Those tests share four workers. A test waits while less than 10 GiB are free and others run. The `tmp_path` of a
  test that has not failed is emptied at once.
- **Test:** None in the suite. By hand, six tests on three workers ran one at a time in a file system of 1 GiB.
- **Cost:** A longer run on a small disk. The peak of a whole run has not been measured.
- **Failed attempts:** None.
