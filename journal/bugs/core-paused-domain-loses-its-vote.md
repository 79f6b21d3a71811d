# After one of three domains had paused, the crash of another stopped the store for good

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Of three failure domains, one pauses and is evicted, and another crashes. No lease is renewed again, even after the first resumes.
- **Cause:** The eviction gave all votes to the two remaining domains, so one of them had at least half.
- **Fix:** An evicted voter of the third domain stays a voter beside two of each other domain, unless it is known to have exited. It never leads.
- **Test:** `DomainLossTest.PausedDomainCompletesTheQuorumAfterTheCrashOfAnother` in `tests/unit/replication`, which fails with the planted bug
  `paused_domain_loses_its_vote`.
- **Cost:** If the third domain has died silently, the store survives the crash of one voter at a time, where three and two voters survived two.
  That cannot be avoided: a domain that may continue alone cannot be outvoted by the other two.
- **Remains:** If one of the two domains has a single member, the rule would let one node's crash stop the store, so it does not apply.
- **Rejected:** Counting two of four voters as a quorum once the others have exited. It is safe, but needs exit notices, which a
  domain without power does not send, and does not cover three of five.
