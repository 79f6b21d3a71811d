# A former sole survivor that is evicted at once loses a file that another node unlinks

State: open

- **Found by:** a review of the manual (a model), which stated the exception but did not list it as a known issue.
- **Symptom:** The last node opens a file while its peer is silent. The peer returns, a third node joins, and the opener is
  evicted before it has recorded the open. After an unlink, reads through its descriptor give `EIO`. No name loses data.
- **Cause:** A sole survivor cannot record an open, and the primary [stops polling](core-survivor-open-file-is-freed.md) a
  former survivor that is evicted.
- **Fix:** None was built. The primary would have to keep every unlinked file until that node returns, so a silent death
  would stop all deletions from freeing space.
- **Test:** `ExpectedFailureTest.FileThatAnEvictedFormerSurvivorOpenedOutlastsAnUnlink` in `tests/unit/fs`.
- **Cost:** None.
