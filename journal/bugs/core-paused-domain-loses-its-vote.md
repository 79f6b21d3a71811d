# After one of three domains had paused, the crash of another stopped the store for good

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Of three failure domains, one pauses and is evicted, and another crashes. No lease is renewed again, even after the first resumes.
- **Cause:** The eviction gave all votes to the two remaining domains, so one of them had at least half.
- **Fix:** An evicted voter of the third domain stays a voter beside three of each other domain, or two if both have only two members, unless it is known to have exited. It never leads.
- **Test:** `DomainLossTest.PausedDomainCompletesTheQuorumAfterTheCrashOfAnother` in `tests/unit/replication`, which fails with the planted bug
  `paused_domain_loses_its_vote`.
- **Cost:** Seven voters meanwhile. If the third domain is dead, the store survives any two crashes, as before, but the loss of neither domain.
  With three and two voters it survived that of one, which was never promised. Both cannot hold: a domain that may continue alone cannot be outvoted by the other two.
- **Remains:** If one domain has at most two members and the other more, the rule would let one or two crashes stop the store, so it does not apply.
- **Failed attempt:** Two voters of each domain beside the absent one. The same tester let the third domain lose power, and two later crashes then
  stopped the store, which they had not before. `DomainLossTest.StoreSurvivesTheCrashOfTwoVotersOnceADomainHasDiedSilently` covers that.
  Ending the absent voter's vote after a time was not built: it would leave both cases open for a part of the time.
- **Rejected:** Counting two of four voters as a quorum once the others have exited. It is safe, but needs exit notices, which a
  domain without power does not send, and does not cover three of five.
