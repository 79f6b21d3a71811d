# With `--min-nodes`, a rank that hung in the ready check got healthy ranks excluded

State: fixed

- **Found by:** a review of the design (a model).
- **Symptom:** With rank 1 of 4 stopped, rank 2 was excluded as "not ready in time" at a `--deadline` of 4 or 5 s, and
  not at 6, 8 or 60 s.
- **Cause:** The other ranks' replicated writes wait for the hung rank's lease to expire, so they are late too.
- **Fix:** Rank 0 first excludes the late ranks whose daemons do not answer. Once the roster has lost a rank, it
  waits for the others until the deadline.
- **Test:** `RendezvousTest.RankThatWaitsForASilentRankInTheReadyCheckIsNotExcluded`; seen to fail without the fix.
  `tests/cluster/lifecycle/test_min_nodes.py::test_rank_that_hangs_in_the_ready_check_is_excluded_alone` runs the probe, with
  a deadline at which it also passed before.
- **Cost:** The probe takes up to 1 s. Bring-up fails at the deadline if that precedes the lease's end, or if a
  second rank hangs in the same check while its daemon answers.
