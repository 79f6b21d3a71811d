# The survivor of two nodes could not stage out after the death of a coordinator

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** The final stage-out made no progress, blamed the archive and gave up 120 of 120 files (3 of 3 runs).
- **Cause:** A sole survivor evicts nobody, so the dead coordinator's attempts stayed active. They called it for
  ever, and held all copy slots.
- **Fix:** A sole survivor cancels the attempts of any other coordinator. One that returns repeats the work.
- **Test:** `OrphanedCopyTest.SoleSurvivorEndsTheCopiesOfItsDeadCoordinator`; it fails without the fix.
- **Cost:** in a store of two nodes, a lapse of the lease repeats the unfinished batches.
