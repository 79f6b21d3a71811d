# With two members, one silent death during a change of the members stops the store

State: fixed

- **Found by:** the simulator.
- **Symptom:** 3 of 100,000 seeds. The survivor serves nothing, so nothing is staged out.
- **Cause:** The survivor has accepted a third member. The silent one may have decided that change, and evicted the
  survivor with its help.
- **Fix:** The joining node abstains: while it does not know the next view, it promises with each renewal not to
  vote for one lease duration. That view then has no quorum without the survivor, which serves reads. If the change
  evicts the third member instead, the survivor needs that node's return, as after any pause beside a crash.
- **Test:** `SoleSurvivorTest.SurvivorOfTwoServesReadsAfterADeathDuringAJoin` and the two tests after it, in
  `tests/unit/membership`. Not tried on real daemons, where the window is one round trip.
- **Cost:** A join whose first round fails can take 2.25 s longer. A [retired
  survivor](core-retired-survivor-during-join.md) needed a second fix.
- **Failed attempts:** Rejected by reasoning: a permanent promise, or a rule that the new node first hears from the
  proposer. With either, the proposer's death stops the other two.
