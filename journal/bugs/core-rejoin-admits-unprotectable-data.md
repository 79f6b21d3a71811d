# After a third node rejoins a full store, new writes can exceed what two nodes hold

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** Of three nodes one crashes, the store is filled, and the node restarts. Writers get more space, and the status is
  `ready`. After the next crash 1 to 6 shards keep one copy, and the status stays `degraded`. 4 of 41 runs. No data was lost.
- **Cause:** The rejoin lowers each node's limit, so both old members exceed it. Migrations can take one below its limit while the
  other stays far above. Admission tests only the two holders of a shard, so it accepts writes although the sum is too large.
- **Fix:** None built. Each of three members would have to poll the excess of the others, and subtract it from its free space for
  writes and grants, but not for migrations. That changes admission in every store of three nodes.
- **Test:** `ExpectedFailureTest.StoreThatFillsAgainAfterARejoinSurvivesACrash` in `tests/unit/fs`.
- **Cost:** None.
