# Three decisions still compare wall clocks

State: fixed

- **Found by:** a review of the code (a model).
- **Symptom:** Without a declared marker, a clock offset misjudges the newest file after a failover of the leader, or
  whether a write followed the termination signal. On an archive with client-side mtimes, a resumed job's report omits
  an attempt, or has another job's lines.
- **Cause:** A successor lacked the announcements, the signal's time came from another host, and reports were selected
  by their mtimes.
- **Fix:** Nodes announce a change to all holders of the plan, and each records it on its own steady clock. The
  signal's time is on the owner's steady clock, and the leader converts it by the smallest offset of the heartbeats,
  which can only make it later. `REPORT.carried-index` identifies the reports that precede an attempt. The ctime still
  breaks ties among changes whose announcements were lost, and mtimes still select the reports that 0.1.0 left.
- **Test:** `tests/unit/staging/checkpoint_order_test.cc`, `SuccessorKnowsTheOrderOfTheChangesBeforeIt` and
  `ClockOffsetsDoNotReorderAWriteAndTheSignal`;
  `tests/cluster/checkpoint/test_resumed_reports.py::test_mtimes_do_not_select_the_earlier_reports`.
- **Cost:** Up to five concurrent messages for an announcement, not one. A start reads the earlier reports beside its
  own.
- **Later:** [The contract](../checkpoint-contract.md) has replaced this fix, and deleted tests that are named above.
  [A review](../changed-tests-seventh-review.md#deleted-tests) names their successors.
