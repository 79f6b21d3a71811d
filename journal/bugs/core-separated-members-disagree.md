# The last two members can disagree about a change that was in flight when they were separated

State: open

- **Found by:** the simulator.
- **Symptom:** The change gives `EIO`. Until they reach each other again, the backup's node shows it and the
  primary's node does not.
- **Cause:** The change has reached the backup, and the acknowledgement is lost. The primary cannot tell that from
  the loss of the change.
- **Fix:** None. The primary [no longer shows what its backup may lack](core-survivor-shows-uncommitted-changes.md).
  Either answer can differ from the backup's, and an error would keep the last node from staging out a file whose
  rename or unlink was in flight.
- **Imports:** The import of a name is such a change too. Seed 13879 at `cd47aa63` opened the file on the primary by the id that only the backup had seen, and got `ESTALE`.
  An application has to look the name up there, which gives `EIO`, not `ENOENT` (`ImportTest.SeparatedMembersDenyNoNameWhoseImportIsUnacknowledged`). The checker now accepts that `ESTALE`.
- **Test:** `ExpectedFailureTest.TwoSeparatedMembersAgreeOnAnUnacknowledgedName` in `tests/unit/fs`.
- **Cost:** None.
