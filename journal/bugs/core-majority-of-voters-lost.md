# The store stops for good when a majority of its voters dies

State: open

- **Found by:** the simulator.
- **Symptom:** Three of five voters crash before they are replaced, or a joining node and a member die within
  300 ms. With three members, a silent death beside a pause leaves the store read-only.
  It also stops if a domain crashes while a third is paused and the other [has at most two members](core-paused-domain-loses-its-vote.md).
- **Cause:** The dead may have decided a view that no survivor knows.
- **Fix:** None built. It needs two deaths, or a silence that cannot be told from a partition.
- **Test:** `ExpectedFailureTest.StoreOutlivesThreeOfItsFiveVoters` in `tests/unit/membership`.
- **Cost:** None.
