# A file that a sole survivor had opened was freed when its peer returned and unlinked it

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** Reads through 12 to 32 of 64 descriptors gave `EIO` after a pause of 3 s, without an eviction. The
  simulator excused it.
- **Cause:** A sole survivor opens files without a hold. It restored the holds in the background, and no primary
  waited for that.
- **Fix:** An unlink makes the file an orphan and polls the members of a view of two after its commit, until they
  have restored their holds in a larger view. A sole survivor does not open an orphan that it has not open already.
  The simulator excuses the loss only after the opener's eviction.
- **Test:** `OrphansTest.FileThatASoleSurvivorOpenedOutlastsAnUnlinkThatWasInFlight`,
  `SoleSurvivorOpensNoOrphanThatOnlyItsPeerHasOpen` and `FormerSurvivorIsAskedUntilItHasRestoredItsHolds` in
  `tests/unit/fs`.
- **Cost:** With two members, an unlink frees its file in a second mutation. A new message,
  `RestoreHolds`.
