# With two members, one silent death during a change of the members stops the store

State: open

- **Found by:** the simulator.
- **Symptom:** 3 of 100,000 seeds. The survivor serves nothing, so nothing is staged out.
- **Cause:** The survivor has accepted a third member. The silent one may have decided that change, and
  evicted the survivor with its help.
- **Fix:** None built. The survivor would need a promise of the third node never to vote in that view.
- **Test:** `ExpectedFailureTest.SurvivorOfTwoServesReadsAfterADeathDuringAJoin` in `tests/membership`. The
  simulator still counts such a death as an excess fault.
- **Cost:** None.
