# After one of three domains has died silently, the loss of either other one stops the store

State: open

- **Found by:** an independent tester (a model), as the cost of [another fix](core-paused-domain-loses-its-vote.md).
- **Symptom:** Nine nodes, `ranks:3`. One domain loses power, and after the re-protection another crashes. Every call on
  the three live nodes fails, although no shard has lost both copies. A regression: the store used to survive the loss
  of the domain with fewer voters.
- **Cause:** `select_absent_voter` keeps a vote for the silent domain without a time limit, and gives the other two
  equally many. So three of seven remain.
- **Fix:** None. A domain that may continue alone cannot be outvoted by the other two, and a dead domain looks like a
  paused one.
- **Test:**
  `tests/cluster/faults/test_unavailable_data.py::test_store_survives_a_second_domain_loss_after_a_silent_one`, expected
  to fail.
